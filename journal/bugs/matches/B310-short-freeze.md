# B310. A freeze that was shorter than a match's time did not start the count again

**Found by** the outside test of the fleet.

**How it showed.** A lone node was frozen for 10 s of 12. Its match went within 2 s of the thaw.

**Cause.** A freeze was noticed only if the expiry's own alarm rang late.

**Fix.** The replicator notes any poll that is over half a second late, and every match counts from there.

**Test.** The scenario `match_is_frozen`.

**Cost.** A lone, idle node is polled once a second, so it can miss a freeze of under a second and a half.
