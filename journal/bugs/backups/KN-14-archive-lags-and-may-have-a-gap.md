# KN-14. The archive is a few seconds behind, and has a gap after a very long outage

**Open.** No fix exists for the lag, or for a gap once the disks are full, while play never waits for the archive. A gap while there is room on disk can be fixed, and that was not built.

**Found by** the project's own list of limits.

**The lag.** A write that is acknowledged before the store has it is lost if every machine is lost in between. To close that window is to acknowledge only after the store has answered,
and then every outage of the store stops every world. A shorter `--archive-interval` narrows it.

**The gap.** While the store is away, a world that is played makes log without end, and its nodes have finite room. When that is used up, a node can refuse play or drop log, and there is no third choice.
It drops log, with an alarm. No state is lost, since the next snapshot has every write. Only the moments in between cannot be restored, and a feed that needs them fails.

**What could move the bound.** The backlog is held in memory as well as on disk, which is why its default is 1 GiB. Keeping it on disk alone would put the gap off until the disk filled.
It needs the archiver to read entries back from the log's files, and to give that room up before live worlds lack it. No attempt was made.

**Test.** `tests/known-bugs/operator-1/archive_gap.py` shows the gap, with a backlog of 100 kB.
