# B8602. A rollout cannot finish on nodes that have more sleeping worlds than fit in memory

**Open.** Found by the outside test of the fleet at 2f4e801e.

**How it showed.** Three nodes of 300 MB hold 500 worlds, which get ten calls a second between them. A healthy module's rollout stops after 341 with "an error may have been missed". Run again, it stops at the same stage (2 runs of 2). In one of two later runs, on a busy machine, the repeat finished. With 4,000 MB the first attempt does.

**The promise.** UPG-7 ("The same command carries on from there") and FLT-19. It takes plain use.

**Cause, as read.** An idle world in a large stage is looked at seldom (`cli/src/publish/schedule.rs:152`). It takes a call, sleeps early to make room, and forgets its log, which `stages.rs:186` counts as a failure. A repeat soaks the finished worlds again. An outside check at d514e858 suspected this.

**A fix to try.** Keep the position of a world's last error across sleep. `check_each_copy` ignores forgotten lines, and `log_after` asks only the nodes in `--url`, whose copy may have just moved.

**Script.** `tests/known-bugs/fleet-6/b8602_rollout_beside_sleepers.py`.
