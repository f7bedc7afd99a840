# B5602. `restore --all` brought back a world that an earlier restore to a time had left out

**Found by** the outside check of restores at 293a6d30, once in each of two seeds. It was not repeated or reduced.

**How it showed.** Many clusters had been lost, some amid or just after their restores. `restore --all --at` left a world out, and that cluster was lost too. `restore --all` then brought the world back, and exited with 0. The other worlds' rows were right.

**Cause.** Not known. The model does not wait for the archive before it loses such a cluster, so the archive's lag is not ruled out. It may be a relative of [B4206](B4206-undone-world-returns-after-a-copy.md).

**No fix was tried at first.**

It showed in `operator-1/restore_model.py 561409 cut` and `561309 one cut`, where timing matters.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. The last directory lists only what the restore before it left, and a record is archived before any world is filled. So a cluster that is lost amid its restore has all of its names pending. The old cause was never found, and its code is gone.

**Test.** In `crates/past/tests/stories/restores`: `sequels::nor_if_it_heard_from_no_other_and_clusters_are_lost_amid_their_restores`, which fails if later directories are not archived. The model loses clusters amid restores in most histories.

**Cost.** None beyond that of the design.
