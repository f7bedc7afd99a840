# B4907. A position goes down after restores in quick succession and a lost cluster

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 refuses the scene, for a reason that was not read.

**How it shows.** Each restore of a restored world opens 2²⁶ positions beyond it, which is 67 s, so two in a row run ahead of the time. The cluster is then lost, and `restore --all --at` takes an earlier life. That opened 63 million below a position that a client had seen, against BAK-8.
It takes three restores within about a minute. Each further one widens that by 67 s.

**Cause, as read.** `Restoration::Carry` has only the position of the state that is restored. Later lives of the name count only through the directory, which was lost.

**No fix was tried.** The plan could take the highest position of any life of that name in the archive.

**Test.** `operator-1/b4907_position_after_two_restores.py` in `tests/known-bugs` is expected to show it.
