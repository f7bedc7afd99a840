# B4914. `restore --all --at` in the same cluster brings back a world beside a peer that has undone their trade

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 was not tried.

**How it shows.** A shop trades with a hub and is deleted, and the hub goes back to before it, as in [B3403](B3403-passing-world-lives-on.md). `restore --world shop` is refused. But `restore --all --at`, for a time while the shop lived, exits with 0 and brings it back. One coin is doubled and another lost.

**Cause, as read.** `outsiders_of_all` uses `outlived`, which counts only departures into another cluster.

**No fix was tried.** Those within the cluster would have to count too.

**Test.** `operator-1/passing_worlds.py all` in `tests/known-bugs` is expected to show it.
