# B8204. On slow disks a clean stop failed calls at the nodes that stayed up

**Found by** the outside test of the core at 2f4e801e.

**How it showed.** Every flush took 100 ms, and each node in turn got SIGTERM. From 7 to 20% of the calls at the other two got 503, "this copy knows of no primary".

**Cause.** A copy turned requests away after 160 ms without a primary. A handover takes a flush at the successor and one at a voter, and each may wait behind another.

**Fix.** That wait allows for the voters' flushes, as [B8203](B8203-waits-ignore-slow-disks.md) describes.

**What is left.** With flushes of 40 to 360 ms, a handover still caused a refusal in 13 of 24 simulated runs. In the three that were read, a disk that was flushing a vote was taken for stalled, since its peers were idle and so looked quick.
That is the rule for stalls, which was left alone. It did not show on real nodes at 100 ms, where none of 1,613 calls failed.

**Test.** The scenario `handover_on_slow_disks`, which lengthens the limit for a stall so as to test this wait alone.

**Cost.** On slow disks, a request waits up to three seconds longer before it is told that there is no primary.

**The second reading** found the scenario `handover_on_slow_disks` too lax. It ends as soon as there is a new primary, watches only two copies, and raises `disk_stall`, so it says nothing of the defaults. It is still to be replaced.
