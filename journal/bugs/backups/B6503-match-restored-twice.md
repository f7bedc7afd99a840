# B6503. A match stops being one if `restore --replace --life` is run again

**Fixed.** **Found by** [the outside check of restores by record](../../runs/outside-check-of-restores-by-record.md), at ba42639a.

**How it shows.** `restore --world arena--x --replace --life L` puts a live match back as it stands, and the command is killed. The operator runs it again, as the manual says.
The world comes back with all its rows, but as an ordinary world, so it never expires. Nothing says so. With `--at` and no `--life`, it stays a match.

**Cause.** A match that has ended comes back as an ordinary world, so that it can be looked at (`was_deleted`, in `crates/cli/src/backup/choice.rs`). The first run's record deleted that life, and the second run takes that for the match's end.

**Fix.** A match has not ended while its line goes on as a match under that name, live or pending (`goes_on_as_match`).

**Not chosen:** to take any life that has a successor for one that has not ended. A match that did end, and was brought back to be looked at, has a successor too, and a second run would make it expire again.

**Cost.** A restore of a deleted match whose line is live lists the name's folder once more, and reads the live world's settings.

**The remainder.** If the cluster was lost between the two runs, the next had no row for the line, and the old life still came back as an ordinary world.
The missing rule: only a directory says whether a line has ended, and a missing row says so only in the cluster that made the life. Any other cluster now asks the archived directories, latest first,
and goes by the first that has a row (`last_settings_of_line`, in `crates/past/src/restore/lines.rs`). If one cannot be read, the restore is refused. That replays a directory, only for a deleted match of another cluster.
A reason in the life's mark of deletion would have been cheaper to read, but it could not say that the successor has since ended.

**Test.** `a_deleted_life_is_restored_as_a_match_only_while_its_line_goes_on_as_one`, in `choice.rs`, which was seen to fail without the fix. `a_match_that_a_restore_replaced_is_a_match_in_the_next_cluster_and_one_that_ended_is_not` has the remainder, on real nodes. The script on real nodes passed 2 runs of 2, and is deleted.
