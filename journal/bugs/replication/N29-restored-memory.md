# N29. A machine that was restored with its memory was not noticed

**How it showed.** By reading. The limit's argument was that only a counter that cannot be rolled back could tell. Most hypervisors offer one, as a generation id.

**Cause.** A node read none.

**What Linux shows.** It keeps the generation id to itself, and the event that it once sent about it was withdrawn. Two signs are left.

| Sign | When it changes |
|---|---|
| The generation counter in `/dev/vmclock0`, or the disruption marker of an older device | Before the machine runs again |
| The line `crng reseeded due to virtual machine fork` in `/dev/kmsg` | Once the kernel has handled the hypervisor's interrupt |

**Fix.** A node takes the first that it can read, and seals its mark with it. The replicator's thread looks after each turn and before any of its effects. So all that leaves the node
was decided before the snapshot, and is what the machine also did then. On a change the process starts again, and finds no mark.

Reading the kernel's log takes nothing from other readers. A container may link it to its console, so a terminal is not read.

With the first sign that is complete. With the second, a node can still vote between the resumption and the interrupt, and no process can learn of it sooner. With neither, the limit stands.

**Test.** `restored_machines`, for a mark that comes back and for a process that does. Files take the devices' places: **it has not been run under a hypervisor that restores anything.**

**Cost.** One system call for each turn of the replicator. Resuming a saved machine counts as a reboot even if nothing was lost, and so does a live migration under an older device.
