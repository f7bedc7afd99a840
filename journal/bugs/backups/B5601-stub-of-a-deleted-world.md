# B5601. The stub of a restore that was cut short fails later restores to a time, once that name is deleted

**Found by** the outside check of restores at 293a6d30. By reading, [B5001](B5001-lagging-world-called-unopened.md)'s fix caused it. 495c5681 restored in one run.

**How it showed.** A cluster is lost while `restore --all` opens a world, whose life has a birth in the archive and no log. A third cluster restores everything, and later deletes that world. `restore --all --at` a time after that fails for it, and for every world that takes messages. Drills pass with `--except` or `--assume-idle`.

**Cause, as read.** `check_unopened` excuses a life with no module only if its cluster has a successor, or its voters have vouched for it. This cluster has none, and died first.

**No fix was tried at first.** Such a life could be passed over if a later one of its name has a module. B5001's fix stays, since leaving out a world is worse than this refusal.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. The directory does not list the stub at that time, so nothing reads it. Where it is listed, it stands at its source.

**Test.** In `crates/past/tests/stories/restores`: `vouching::the_stub_of_a_restore_that_was_cut_short_stands_at_its_source_and_holds_up_no_later_one`, which fails if a stub does not stand at its source. The script showed the bug at f116f0ee, and no longer does.

**Cost.** None beyond that of the design.
