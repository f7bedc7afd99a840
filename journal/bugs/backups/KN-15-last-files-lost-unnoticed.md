# KN-15. A drill could not notice that the archive's last files were lost

**Found by** the project's own list of limits.

**How it showed.** A drill passed, with an earlier state.

**Cause.** Nothing but the log said where the log ended.

**Fix.** A restore to `latest` fails if anything else says that the log reached further: a note in `.ends/`, which follows each segment, a node's heartbeat, or the mark of the world's deletion.

**What fell short.** The first fix had only the heartbeats. They are up to an interval late, and cover no deleted world.

**What no fix can do.** The note cannot come before its segment, or every crash between the two would fail the restore. So a segment whose sender died before noting it has no witness until a voter's next heartbeat.
And an archive that is put back whole is one that a correct run also leaves. Damage inside older files is found by reading them, which is what a drill is.

**Tests.** `a_drill_notices_that_the_last_files_have_gone` and `a_drill_notices_the_loss_of_a_last_file_that_no_heartbeat_covers`, in `restore_plans`.

**Cost.** One more small write for each segment, which doubles the writes that a busy world's log takes. A copy of a live archive should take `.heartbeats/` and `.ends/` first.
