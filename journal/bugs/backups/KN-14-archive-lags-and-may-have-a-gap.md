# KN-14. The archive is a few seconds behind, and has a gap after a very long outage

**Open.** No fix exists for the lag, or for a gap once the disks are full, while play never waits for the archive. The gap while there was room on disk is fixed.

**Found by** the project's own list of limits.

**The lag.** A write that is acknowledged before the store has it is lost if every machine is lost in between. To close that window is to acknowledge only after the store has answered,
and then every outage of the store stops every world. A shorter `--archive-interval` narrows it.

**The gap.** While the store is away, a world that is played makes log without end, and its nodes have finite room. When that is used up, a node can refuse play or drop log, and there is no third choice.
It drops log, with an alarm. No state is lost, since the next snapshot has every write. Only the moments in between cannot be restored, and a feed that needs them fails.

**Cause of the early gap.** The backlog was the log itself, which is held in memory, so it ended at 1 GiB however large the disk was.

**Fix.** Beyond that, a copy writes the entries that only the archive needs to its *spool*, which is a file for each segment, and then trims its log as usual.

- Every thorough look at the archive first sends the spool. A copy that has restarted or spooled always looks thoroughly, so it needs no record of what it has, and the archive gets its entries in order.
- A spooled segment is compared with any that the archive has of the same entries. If they differ, or the world has gone on in a later branch, the disk is from another history, and the spool is dropped.
- The spool grows only while the disk has 4 GiB beyond what would cap a world. It is emptied, with the alarm, once half of that is gone or the log finds the disk full. So it never takes a world's room.

**The other option** was to leave the entries in the log's own files. Those are shared by all of a node's worlds and are read whole at a start, so one long outage would have slowed every restart, and needed the memory again.

**Tests.** `backups::an_outage_that_outlasts_the_backlog_and_a_restart_leaves_no_gap` and the one after it, the scenario `archive_outage_is_spooled`, and two seeds in three of those that have an archive.
`tests/known-bugs/operator-1/archive_gap.py` shows the gap on disks with no room to spare.

**Cost.** While the backlog is full, the log is written to disk twice, the second time compressed. A spool stays until its copy goes if the node is restarted without an archive.
