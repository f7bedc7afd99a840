# B4914. `restore --all --at` in the same cluster brings back a world beside a peer that has undone their trade

**Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 was not tried.

**How it showed.** A shop trades with a hub and is deleted, and the hub goes back to before it, as in [B3403](B3403-passing-world-lives-on.md). `restore --world shop` is refused. But `restore --all --at`, for a time while the shop lived, exits with 0 and brings it back. One coin is doubled and another lost.

**Cause, as read.** `outsiders_of_all` uses `outlived`, which counts only departures into another cluster.

**No fix was tried at first.** Those within the cluster would have to count too.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. Beside live worlds, `--all` only chooses the states, which are then checked as named worlds are. The record says that the shop is undone, and its log has heard from the hub beyond what counts.

**Test.** In `crates/past/tests/stories/restores`: `peers::nor_with_a_restore_of_every_world_in_the_same_cluster`, which fails without `RecordUndone` or `GrowthHears`. The script is now refused.

**Cost.** None beyond that of the design.
