# B4601. While the archive is away, copies that have been moved keep sleeping worlds from waking

**Open.** **Found by** the outside check of B4101's fix, at dae2a5ad. The code before that fix fails too.

**How it showed.** The nodes held more sleepers than fit, and the archive was away. After a drain, a restarted node was not ready until the archive returned. After repairs on five nodes, nodes refused a world for lack of memory. Once, all five did, and it took no write for 60 s after the archive had returned, which is not explained. No data was lost.

**Cause,** read and not confirmed. A removed copy stays until the archive has what it owes. It cannot sleep, and `make_room` drops it only for a world with a lower id.

**No fix was tried,** since it was found too late.

**Test.** `operator-1/sleepers_in_debt.py drain roll` is expected to show it.
