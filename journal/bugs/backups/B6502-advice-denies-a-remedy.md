# B6502. A refusal says that some worlds would not agree, although they do

**Fixed.** **Found by** [the outside check of restores by record](../../runs/outside-check-of-restores-by-record.md), at ba42639a.

**How it shows.** A cluster is lost, and comes back by `restore --all --at` an early time. One world is then wanted as it was at a later time in the lost cluster, after a restore there.
The refusal is right, but it goes on: "Even --with b,c would not agree at this point. Choose another time with --at, or another --life, or add --accept-loss".
The same command with `--with b,c` passes, and the coins are right. So the advice leads an operator to accept a loss that is not needed.
That showed in 4 of 26 random histories. In another, which began on the last release, the first refusal named one peer, and the second said that no more would help.

**Cause.** `Needed::at_point`, in `crates/past/src/restore/needed.rs`, looked for a peer's life among those of this cluster's ledger. That lacks the lives which the lost cluster made after the early time. The command finds them by name in the archive.
The advice also tried the one life through which it had first met the line. That may be why the script showed the bug in only 3 runs of 5.

**Fix.** The advice also tries each life that the archive has under one of the line's names, if that is of the same line.

**Cost.** A refusal reads the birth of each namesake of a peer that has no row, and the opening of those that do not count. A plan that passes at once reads nothing more.
A name that the line had only in the lost cluster, after the early time, is still tried only if the advice meets that life.

**Test.** The story `peers::so_it_does_if_only_a_lost_cluster_had_their_lives_of_that_point`, which was seen to fail without the fix. The script on real nodes passed 6 runs of 6, and is deleted.
The history that began on the last release was not played again.
