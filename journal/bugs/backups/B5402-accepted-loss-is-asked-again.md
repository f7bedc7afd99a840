# B5402. A loss that was accepted and played on was asked for again

**Found by** the outside check of the fixes of restores. A regression of [B4901](B4901-joint-restore-ignores-forebears.md)'s fix.

**How it showed.** A shop went back with `--accept-loss`, was restored once more, and traded with the hub. Their joint restore to the end was refused.

**Cause.** Only a world that had heard from the direct successor was excused.

**Fix.** Having heard from any later life of that line excuses it.

**Test.** `restore_peers::a_world_is_restored_with_the_life_of_its_peer_that_it_last_dealt_with_and_no_earlier_one`.

**Cost.** None (reasoned).
