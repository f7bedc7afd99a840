# B4908. `restore --all` cannot bring back a cluster that held more sleeping worlds than fit in its memory

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 was not tried.

**How it shows.** Ten worlds of 14 MB slept on nodes with `--memory-mb 100`, as the manual allows, and had exchanged one message each. The cluster was lost, and the drill passed. On new nodes of the same size `restore --all` failed with "nearly full", and advised running it again. After 36 runs in eight minutes, five of the ten served, against BAK-10.
Four runs that were 5.5 minutes apart all failed too. Worlds with no messages also stopped at five, with `--jobs 1`. No data is lost: it passes on nodes with ten times the memory, and with `--sleep-after-ms 2000` the fourth run ended.

**Cause, as read.** It was read only in part. Idle worlds sleep early for a world that wakes, and not for one that is being filled, which is capped instead. Half-filled worlds keep their rows, and each run fills them again.

**No fix was tried.** Filling a world could make room as waking does. Worlds that are restored together would also have to sleep while they wait for each other.

**Test.** `operator-1/b4908_more_sleepers_than_fit.py large` in `tests/known-bugs` is expected to show it.
