# B5405. A world that is first published after its voters have lost the archive is called unopened

**Open.** **Found by** the outside check of the fixes to restores at d514e858. It is a case of [B5001](B5001-lagging-world-called-unopened.md), which the fix of [B5102](B5102-bare-world-fails-later-restores.md) and [B5104](B5104-bare-world-fails-a-recent-drill.md) opened again. dae2a5ad has it too.

**How it shows.** On six nodes, a world is created with no module, and vouched for. Its three voters can then write nothing to the archive, not even heartbeats. It is published and played. For a time 35 s later, which is 70 intervals, both the drill and `restore --all --at` exit with 0 and list it as unopened. BAK-11 says that a drill never settles for less than was asked.

**Cause.** `is_whole_as_far_as_known` in `archive/src/heartbeat.rs` takes a last word of any age.

**No fix was tried,** for lack of time. The finder suggests taking it only within `usual_lag` of the time, or of the last heartbeat of any node of that cluster.

**Test.** `operator-1/b5405_vouched_once_is_called_unopened.py` in `tests/known-bugs` is expected to show it.
