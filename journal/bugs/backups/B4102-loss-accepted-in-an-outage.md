# B4102. A loss that is accepted while the archive is away leaves a gap

**Open,** though the gap now raises its alarm. **Found by** the outside check of the operator's tools at b27bd50b. 495c5681 has it too.

**How it shows.** The archive goes away. Two disks are lost, `recover --accept-loss` keeps every write, and play goes on. Once the archive is back, no point from the outage before the loss can be restored, nor most from after it. The latest state can.

**Cause, as read.** Each era has a life of its own in the archive. A copy that follows the new era sends only to the new life (`find_life` and `is_current`, in `node/src/backup/mod.rs`), so the old one never gets what it was owed.
The new life is sent the kept log, but its first snapshot is the primary's latest when the archive returns, and the entries before that have none to start from. No alarm rang, since a life that begins with a snapshot is normal.

**The alarm.** A primary raises `ArchiveGap` once if the archive fails before the new life has been sent anything, its log no longer begins at the first entry, and its snapshot is beyond the end of the old life.
It goes by what its log says of the old life, so a restart does not hide the gap. It misses an outage that begins between the new life's first entries and its first snapshot.
The scenario `loss_is_accepted_while_the_archive_fails` shows it, and the finder's script now prints `forsaken: 1` for the primary. It costs nothing, by reasoning.

**The gap.** These were weighed, and none is small.

- *Pay the old life first.* A copy that goes on would need a second sender, and must send only what the old era had committed. That restores the points before the loss, and not those after it.
- *Keep the era's first proven snapshot until it has been sent.* That restores the points after the loss. But it must outlast restarts and failovers, and hold a world's size of disk on nodes that may have none to spare.
- *Let a restore begin in the earlier life,* where the logs join up. With the first, that would mend both. It changes how every reader of the archive finds a starting point, and must tell a log that joins from one that was given up.

**The attempt.** [A patch](B4102-first-snapshot.patch) builds the second in memory alone: the new era's primary keeps its first proven snapshot until the archive has one.
In one run of the finder's script, the points that could not be restored fell from 10 to 9 of ten before the loss, and from 8 to none after it. It was not landed, since it mends only half, a restart or a failover forgets the snapshot, and it was not tried on full disks.

**Test.** `operator-1/b4102_accepted_loss_in_an_outage.py` in `tests/known-bugs` is expected to fail.
