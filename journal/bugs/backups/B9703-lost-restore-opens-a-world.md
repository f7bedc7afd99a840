# B9703. `recover` opened a closed world, if the lost part of the directory had also restored it

**Found by** the outside check of recovery at 2f4e801e.

**How it showed.** While one node was away, a world was closed and then put back with `restore --replace`. The other two disks were lost. `recover --accept-loss` listed the first life again, open, and a guest wrote to it.
The report's advice for the later life also lacked the `--replace` that a live name needs.

**Cause.** `DirectoryLoss::foresee` read only the name's last life, and only if that was undeleted and had the kept id. So it also passed over a world that had been closed and then deleted.

**Fix.** It reads the kept world's own life, whatever became of that, and each later life of the name. The world is closed again if any of them was closed beyond what the directory keeps. The advice has `--replace` if the name is kept.

**Test.** `a_world_is_closed_again_if_it_or_its_successor_was_closed_in_what_is_lost`, in `cli/src/recover/directory.rs`.

**Cost.** A world is also closed if an unrelated one took its name in what was lost, and was closed. The report says so.
