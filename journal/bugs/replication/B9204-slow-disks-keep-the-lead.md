# B9204. On slow disks, a world that was being played could not hand over its lead

**Found by** the review of the design at 2f4e801e.

**How it showed.** Every flush took 300 ms, and twelve callers played. `reprise failover` failed after 15 s, in all of twelve tries.

**Cause.** A primary gave a handover up after 160 ms and the link's lag. Its successor must first flush the last entry.

**Fix.** That wait allows for the voters' flushes, as [B8203](B8203-waits-ignore-slow-disks.md) describes, with its cost.

**Test.** `elections::on_slow_disks_a_primary_that_is_kept_busy_hands_over_at_the_first_try`, in `replication`.
