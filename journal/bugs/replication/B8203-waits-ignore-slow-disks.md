# B8203. On slow disks a failover took about five elections

**Found by** the outside test of the core at 2f4e801e. [B8204](B8204-clean-stop-fails-calls.md) and [B9204](B9204-slow-disks-keep-the-lead.md) have the same cause.

**How it showed.** Every flush took a second, and a primary was killed. Its worlds took no call for 16 to 23 s, and went through four to six epochs.

**Cause.** An election's time-out allowed for the link's lag, but not for the voter's flush. A candidate whose time was up began again, and so ignored the vote that was on its way.

**Fix.** Every wait for other voters ends through one function, `Group::has_waited`. It adds four times the longest flush among the voters that have not stalled, up to three seconds. That covers an election's retries, a handover, the wait before a copy without a primary refuses requests, and the wait before a dispute stops a world.

- The allowance is worked out when the usual wait ends, and not when it begins. An idle disk's pings say nothing of how slow it is until its next flush is under way.
- The first version took the best of the other voters' times, and all three scripts passed. A scenario then failed in 10 of 12 seeds: voters flush in turn, so the best was that of one which was idle.
- A stalled disk does not count. Its primary must give up a handover quickly, so that it can resign, and the others must not wait for it.
- The first campaign waits no longer, so a failover on quick disks is as it was.

The same failover now takes one epoch, and 10 s to the first call. Each of its flushes still waits behind another world's.

**Test.** `elections::on_slow_disks_one_election_replaces_a_primary`, in `replication`.

**Cost.** After a stall of every disk, pings go on telling of it for as long again. Meanwhile a handover that its successor declines holds calls up for three seconds, and not 160 ms.
