# B8204. On slow disks a clean stop failed calls at the nodes that stayed up

**Found by** the outside test of the core at 2f4e801e.

**How it showed.** Every flush took 100 ms, and each node in turn got SIGTERM. From 7 to 20% of the calls at the other two got 503, "this copy knows of no primary".

**Cause.** A copy turned requests away after 160 ms without a primary. A handover takes a flush at the successor and one at a voter, and each may wait behind another.

**Fix.** That wait allows for the voters' flushes, as [B8203](B8203-waits-ignore-slow-disks.md) describes.

**Test.** The scenario `handover_on_slow_disks`.

**Cost.** On slow disks, a request waits up to three seconds longer before it is told that there is no primary.
