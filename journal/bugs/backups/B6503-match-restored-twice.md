# B6503. A match stops being one if `restore --replace --life` is run again

**Fixed.** **Found by** [the outside check of restores by record](../../runs/outside-check-of-restores-by-record.md), at ba42639a.

**How it shows.** `restore --world arena--x --replace --life L` puts a live match back as it stands, and the command is killed. The operator runs it again, as the manual says.
The world comes back with all its rows, but as an ordinary world, so it never expires. Nothing says so. With `--at` and no `--life`, it stays a match.

**Cause.** A match that has ended comes back as an ordinary world, so that it can be looked at (`was_deleted`, in `crates/cli/src/backup/choice.rs`). The first run's record deleted that life, and the second run takes that for the match's end.

**Fix.** A match has not ended while its line goes on as a match under that name, live or pending (`goes_on_as_match`).

**Not chosen:** to take any life that has a successor for one that has not ended. A match that did end, and was brought back to be looked at, has a successor too, and a second run would make it expire again.

**Cost.** A restore of a deleted match whose line is live lists the name's folder once more, and reads the live world's settings.
If the cluster is lost between the two runs, and the next has no row for the line yet, the old life still comes back as an ordinary world. `--all` brings back the match.

**Test.** `a_deleted_life_is_restored_as_a_match_only_while_its_line_goes_on_as_one`, in `choice.rs`, which was seen to fail without the fix. The script on real nodes passed 2 runs of 2, and is deleted.
