# B5405. A world that is first published after its voters have lost the archive is called unopened

**Found by** the outside check of the fixes to restores at d514e858. It is a case of [B5001](B5001-lagging-world-called-unopened.md), which the fix of [B5102](B5102-bare-world-fails-later-restores.md) and [B5104](B5104-bare-world-fails-a-recent-drill.md) opened again. dae2a5ad has it too.

**How it showed.** On six nodes, a world is created with no module, and vouched for. Its three voters can then write nothing to the archive, not even heartbeats. It is published and played. For a time 35 s later, which is 70 intervals, both the drill and `restore --all --at` exit with 0 and list it as unopened. BAK-11 says that a drill never settles for less than was asked.

**Cause.** `is_whole_as_far_as_known` in `archive/src/heartbeat.rs` takes a last word of any age.

**No fix was tried at first,** for lack of time. The finder suggests taking it only within `usual_lag` of the time, or of the last heartbeat of any node of that cluster.

**Fix.** Restores go by a record, and [the planner](../../decisions/restore-planner.md) replaces the code above. A world with no module must be vouched for as any other is, until the time or the margin before the last heartbeat.

**Test.** In `crates/past/tests/stories/restores`: `vouching::a_world_that_is_published_after_its_archive_has_stalled_is_not_taken_for_empty`, which fails without the rule `Vouching`. The script is now refused.

**Cost.** None beyond that of the design.
