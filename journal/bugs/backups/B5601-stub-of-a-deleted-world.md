# B5601. The stub of a restore that was cut short fails later restores to a time, once that name is deleted

**Open.** **Found by** the outside check of restores at 293a6d30. By reading, [B5001](B5001-lagging-world-called-unopened.md)'s fix caused it. 495c5681 restored in one run.

**How it shows.** A cluster is lost while `restore --all` opens a world, whose life has a birth in the archive and no log. A third cluster restores everything, and later deletes that world. `restore --all --at` a time after that fails for it, and for every world that takes messages. Drills pass with `--except` or `--assume-idle`.

**Cause, as read.** `check_unopened` excuses a life with no module only if its cluster has a successor, or its voters have vouched for it. This cluster has none, and died first.

**No fix was tried.** Such a life could be passed over if a later one of its name has a module. B5001's fix stays, since leaving out a world is worse than this refusal.

**Test.** `operator-1/b5601_stub_of_a_deleted_world.py` in `tests/known-bugs` is expected to show it.
