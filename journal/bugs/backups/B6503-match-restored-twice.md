# B6503. A match stops being one if `restore --replace --life` is run again

**Open.** **Found by** [the outside check of restores by record](../../runs/outside-check-of-restores-by-record.md), at ba42639a. It is still there at 885637fa.

**How it shows.** `restore --world arena--x --replace --life L` puts a live match back as it stands, and the command is killed. The operator runs it again, as the manual says.
The world comes back with all its rows, but as an ordinary world, so it never expires. Nothing says so. With `--at` and no `--life`, it stays a match.

**Cause.** A match that has ended comes back as an ordinary world, so that it can be looked at (`was_deleted`, in `crates/cli/src/backup/choice.rs`). The first run's record deleted that life, and the second run takes that for the match's end.

**Meanwhile,** finish a restore with neither `--life` nor `--at`, which fills a pending name as its record says.

**No fix was tried.** A life that a record has replaced should not count as ended.

**Test.** `operator-1/b6503_match_restored_twice.py`.
