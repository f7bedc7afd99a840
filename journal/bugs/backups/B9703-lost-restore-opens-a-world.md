# B9703. `recover` opens a closed world, if the lost part of the directory had also restored it

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** While one node is away, a world is closed and then put back with `restore --replace`. The other two disks are lost. `recover --accept-loss` lists the first life again, open, and a guest writes to it.
The report does not say that it had been closed, though the archive has both lives as closed. Without the restore it is closed again.
The report's advice, `restore --world ember --life …`, also lacks the `--replace` that a live name needs.

**The promise.** recovery.md: "With an archive, the command names each world that is given up or has lost such a change, and closes again any that had been closed." It takes two faults.

**Cause, as read.** `DirectoryLoss::foresee`, in `crates/cli/src/recover/directory.rs`, reads only the name's last life, and only if that is undeleted and has the kept id. So it also passes over a world that was closed and then deleted.
It should read the kept world's own life, whatever became of it, and any later life of the name.

**Test.** `operator-6/b9703_lost_restore_opens_a_world.py` in `tests/known-bugs`.
