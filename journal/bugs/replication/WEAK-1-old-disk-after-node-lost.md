# WEAK-1. After `node lost`, a second disk that is secretly old loses writes

**Open.** No fix exists. It was found by reading the guarantees, and a second reader could not refute the argument.

**How it shows.** a and b commit a write while c is away. a is declared lost, and b comes back from an earlier image. b and c go on without the write.

**Why it stays.** No disk that is left has the write, so no rule can keep it. A rule could only refuse to go on. But take the run in which the write was never made and b only rebooted:
the disks of b and c, and the operator's command, are the same, and going on there is all that `node lost` is for. To put each write on three disks would make one dead node stop every world.
The archive is some seconds behind, so it cannot tell the runs apart either, if the write was in those seconds.

A cluster of one node has no second disk to put a write on.

**Tests.** `an_old_disk_beside_a_lost_one_loses_nothing`, in `crates/replication/tests/scenarios/known_bugs.rs`, and `tests/known-bugs/operator-1/old_disk_after_node_lost.py`.
