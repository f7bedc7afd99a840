# B5402. A loss that was accepted and played on was asked for again

**Found by** the outside check of the fixes of restores. A regression of [B4901](B4901-joint-restore-ignores-forebears.md)'s fix.

**How it showed.** A shop went back with `--accept-loss`, was restored once more, and traded with the hub. Their joint restore to the end was refused.

**Cause.** Only a world that had heard from the direct successor was excused.

**Fix.** Having heard from any later life of that line excuses it.

**Test.** The finder's script, `b5402_accepted_loss_is_asked_again.py`. There is none in CI.

**Cost.** None (reasoned).
