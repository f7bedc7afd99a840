# WEAK-1. After `node lost`, a second disk that is secretly old loses writes

**Open,** where no archive shows the loss. That has no fix. It was found by reading the guarantees.

**How it shows.** a and b commit a write while c is away. a is declared lost, and b comes back from an earlier image. b and c go on without the write.

**What was mended.** A second reader saw that the argument below does not reach a disk that is older than the archive's lag, as any real backup is. The world served first, and an alarm rang later.
Now `reprise node lost` compares before it tells any node (`crates/cli/src/recover/stale_logs.rs`). The archive has only committed entries, and each was on two voters' disks. So if all voters but the lost one
have answered, and their best log ends before the archive does, one of their disks is old. The command then changes nothing, and names a newer disk or `--accept-loss`, and the restore that brings the writes back. The directory is compared too.

- Logs are compared by epoch and index, not by time as `recover` does: a longer log may end in entries that were never committed, and nothing needs a replay.
- Before it refuses, the command asks the nodes again, since a world that has elected a primary meanwhile is rightly ahead of the first answers.
- A world that lacks a second voter as well is left out. It stops all the same, and `recover` compares it. Otherwise every `recover` would begin with a second `--accept-loss`.
- An archive that fails, or answers for no world in 20 s, stops nothing, and the command says that it was not compared. A store that the command has no keys for is [read by the nodes](WARN-7-node-lost-skips-a-store.md). `--accept-loss` [begins an era](B9702-node-lost-begins-no-era.md).

It costs three listings and one segment for each waiting world, 32 worlds at a time, and nothing when no world waits.

**What the comparison misses.** A declaration lasts. If the old disk comes back only after the command, or is out of reach during it, only the archive's alarm shows the loss. For the nodes to compare by themselves, play would have to wait for the archive.

**Why the rest stays.** No disk that is left has the write, so no rule can keep it. A rule could only refuse to go on. But take the run in which the write was never made and b only rebooted:
the disks of b and c, and the operator's command, are the same, and going on there is all that `node lost` is for. To put each write on three disks would make one dead node stop every world.
The archive is some seconds behind, so it cannot tell the runs apart either, if the write was in those seconds.

A cluster of one node has no second disk to put a write on.

**Tests.** `an_old_disk_beside_a_lost_one_loses_nothing`, in `crates/replication/tests/scenarios/known_bugs.rs`, and `tests/known-bugs/operator-1/old_disk_after_node_lost.py`.
The comparison has `loss_reports::node_lost_…`, on real nodes: one refusal, which was seen to fail without the fix, one sound cluster, and one archive that cannot be read.
