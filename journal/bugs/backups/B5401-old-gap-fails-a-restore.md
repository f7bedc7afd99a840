# B5401. An old gap in a world's archive refuses its restore to the end

**Open.** **Found by** the outside check of the fixes to restores at d514e858. [B4910](B4910-final-receipts-hide-a-dependence.md)'s fix caused it, and dae2a5ad does not have it.

**How it shows.** While a hub's archive drops log, one of its messages bounces off a deleted shop. A snapshot bridges the gap, and the shop is restored. `restore --world hub` to its end is then refused, since the archive is incomplete, until the older part expires. A damaged old segment does the same. The drill does not make this check, and passes. BAK-13 says that only the moments in a gap cannot be restored. `--accept-loss` gets round it, but turns the other checks off too.

**Cause.** `depends_beyond` in `cli/src/backup/outsiders.rs` replays from the last snapshot before the bounce, and passes on the error. By reading, so does `parted_beyond` in `steps.rs`.

**An attempt, not verified.** [The patch](B5404-other-branches.patch) prints a note and falls back on the earlier check. It compiles, but there was no time to test it, so it was not taken. With it, any error in reading, even a passing one, would bring B4910 back for that restore.

**Test.** `operator-1/b5401_old_gap_fails_a_restore.py` in `tests/known-bugs` is expected to show it.
