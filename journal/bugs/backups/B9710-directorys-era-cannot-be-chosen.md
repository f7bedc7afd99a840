# B9710. If the directory accepts a loss while its time is ahead, no world can be restored under its name after the cluster's loss

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** The clocks are put back by ten minutes. The directory's loss of 40 s is accepted, and soon afterwards the cluster is lost. `restore --all` says that the directory's new era "should be the last, but an earlier one goes further", and that `--life` chooses one.
Given that life, it fails with "life … is not of a world that is to be restored". A restore by name fails too. The archive is sound. With right clocks it passes.

**The promise.** BAK-10 and TIME-2. It takes wrong clocks, two lost disks, and then the cluster's loss before the directory has logged a time beyond what was given up.

**Cause, as read.** [B9707](B9707-loss-takes-the-time-back.md) makes `check_order` refuse the directory. `--life` does pin its era, and the plan is then made. But `Planner::check`, in `crates/cli/src/backup/planning.rs`, and `check_lives` accept only the lives of worlds.
Letting them accept the directory's would also give B8314 a way to choose its earlier era.

**Test.** `operator-6/b9710_directorys_era_cannot_be_chosen.py` in `tests/known-bugs`.
