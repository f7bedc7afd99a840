# B5202. `recover --accept-loss` ignored a drained copy that had the only log

**Found by** the outside check of the fix for [B4601](B4601-removed-copies-keep-their-memory.md), which caused it. No release has it.

**How it showed.** The archive was away and one voter was stopped. 100 writes were confirmed, and another voter was drained. The two that then had the writes lost their disks. `recover --accept-loss` exited with 0 and kept none of the 100, though the drained node was up and had them all. dae2a5ad keeps them, as LIVE-9 says.

**Cause, as read.** Recovery lists only the copies that are held, and a withdrawn one was not. That had been taken for a fair cost, since the copy would have gone had the archive been working. But a working archive would have had the writes.

**Fix.** B4601's fix is undone, for this and for [B5201](B5201-restart-destroys-a-withdrawn-copys-debt.md).

**Test.** None in CI, since the code has gone. The finder's `b5202_recovery_ignores_a_drained_copy.py` is kept for another try at B4601.
