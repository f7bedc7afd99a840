# B8308. A restore to a time whose log file was lost gave an earlier state

**Found by** the outside test of backups at 2f4e801e.

**How it showed.** A world wrote two notes and slept, which archived a snapshot. Its last log file was lost. `restore --all --at`, with a time between the notes, exited with 0 and lacked the first. So did the drill.

**Cause.** A gap was noticed only at the next segment. A log that ran out before a later snapshot just ended. That snapshot showed the planner that the recording reached the time, so the end was taken for a lull.

**Fix.** `Archive::reads` alone now walks a log's segments, for the planner's archive and the plain one alike. It fails at a gap, and where the log runs out before the newest snapshot.
So restores, drills, `history`, `bisect`, `replay` and the change feed all meet the error. See [the decision](../../decisions/what-cannot-be-read.md).

**The same mistake elsewhere.** The search for the place to roll back to took the end of a log for that place, and now fails there. Time travel to `latest`, and a feed that does not follow, ended without a word where the last files were lost, though `.ends/` said so.
They now make the check that a restore makes.

**Test.** `a_time_in_a_log_that_is_lost_before_a_snapshot_is_refused_and_others_are_not`, `history_and_the_change_feed_do_not_end_at_such_a_gap` and `history_does_not_end_where_the_last_file_is_lost`, in `past/tests/stories/restores/unreadable.rs`.

**Cost.** One more listing each time that a plain archive's log is read, which a feed that follows does twice a second. A command that reads to `latest` also reads the heartbeats and the note of the end.
