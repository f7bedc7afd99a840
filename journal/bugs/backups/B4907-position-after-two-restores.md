# B4907. A position goes down after restores in quick succession and a lost cluster

**Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 refuses the scene, for a reason that was not read.

**How it showed.** Each restore of a restored world opens 2²⁶ positions beyond it, which is 67 s, so two in a row run ahead of the time. The cluster is then lost, and `restore --all --at` takes an earlier life. That opened 63 million below a position that a client had seen, against BAK-8.
It takes three restores within about a minute. Each further one widens that by 67 s.

**Cause, as read.** `Restoration::Carry` has only the position of the state that is restored. Later lives of the name count only through the directory, which was lost.

**No fix was tried at first.** The plan could take the highest position of any life of that name in the archive.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. A whole cut's record carries the floors of the newest directory, whatever the time, and one for each world that is listed there: the last position that its archive shows without running a call, and 2²⁶ more.

**Test.** In `crates/past/tests/stories/restores`: `lost_clusters::no_position_goes_down_after_restores_in_quick_succession`, which fails without the rule `Floors`. The script showed the bug at f116f0ee, and no longer does.

**Cost.** With `--at`, one more replay of the directory, and one load of each world's last snapshot.
