# B4102. A loss that is accepted while the archive is away leaves a gap

**Found by** the outside check of the operator's tools at b27bd50b. 495c5681 has it too.

**How it shows.** The archive goes away. Two disks are lost, `recover --accept-loss` keeps every write, and play goes on. Once the archive is back, no point from the outage before the loss can be restored, nor most from after it. The latest state can.

**Cause, as read.** Each era has a life of its own in the archive. A copy that follows the new era sends only to the new life (`find_life` and `is_current`, in `node/src/backup/mod.rs`), so the old one never gets what it was owed.
The new life is sent the kept log, but its first snapshot is the primary's latest when the archive returns, and the entries before that have none to start from. No alarm rang, since a life that begins with a snapshot is normal.

**Options.** These were weighed.

- *Pay the old life first.* A copy that goes on would need a second sender, and must send only what the old era had committed. That restores the points before the loss, and not those after it.
- *Keep the era's first proven snapshot until it has been sent.* That restores the points after the loss. But it must outlast restarts and failovers, and hold a world's size of disk on nodes that may have none to spare.
- *Let a restore begin in the earlier life,* where the logs join up. With the first, that would mend both. It changes how every reader of the archive finds a starting point, and must tell a log that joins from one that was given up.

**An attempt.** A patch built the second in memory alone: the new era's primary keeps its first proven snapshot until the archive has one.
In one run of the finder's script, the points that could not be restored fell from 10 to 9 of ten before the loss, and from 8 to none after it. It was not landed, since it mends only half, a restart or a failover forgets the snapshot, and it was not tried on full disks.

**Fix.** The first two, by one rule: [unsent log belongs to the node](../../decisions/unsent-log-belongs-to-the-node.md). The old life's entries go to the spool, and so does the snapshot that the new era's primary began with, if the archive fails or the snapshot is about to be replaced.

**Tests.** The scenario `loss_is_accepted_while_the_archive_fails` has a power cut, and then needs every moment to be restorable from one of the lives. It was seen to fail with each of the planted bugs `era-drops-unsent-log` and `era-forgets-its-snapshot`. The finder's script restored all twenty of its points.

**What is left.** The snapshot needs spare disk. Without that, `ArchiveGap` rings, as in `loss_is_accepted_with_no_disk_to_spare`. An archive that hangs is found failing only after 30 s, and a primary that both replaces the snapshot and crashes before it has spooled it loses it.

**Cost.** A world's size of disk on one node, until the archive is back.
