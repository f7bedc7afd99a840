# B6502. A refusal says that some worlds would not agree, although they do

**Open.** **Found by** [the outside check of restores by record](../../runs/outside-check-of-restores-by-record.md), at ba42639a. It is still there at 885637fa.

**How it shows.** A cluster is lost, and comes back by `restore --all --at` an early time. One world is then wanted as it was at a later time in the lost cluster, after a restore there.
The refusal is right, but it goes on: "Even --with b,c would not agree at this point. Choose another time with --at, or another --life, or add --accept-loss".
The same command with `--with b,c` passes, and the coins are right. So the advice leads an operator to accept a loss that is not needed.
That showed in 4 of 26 random histories. In another, which began on the last release, the first refusal named one peer, and the second said that no more would help.

**Likely cause.** `Needed::at_point`, in `crates/past/src/restore/needed.rs`, looks for a peer's life among those of this cluster's ledger. That lacks the lives which the lost cluster made after the early time. The command finds them by name in the archive.

**Meanwhile,** try the named worlds with `--dry-run`, or use `--all --replace`.

**No fix was tried.**

**Test.** `operator-1/b6502_advice_denies_a_remedy.py`. It showed the bug in 3 runs of 5, and what makes the difference is not known.
