# B9974. When the only upgraded node went back, a client with `EVERY` in its view froze

**Found by** the outside check of the fixes to the clients, before they were released. The fix of [B9601](B9601-every-on-an-older-node.md) caused it.

**How it showed.** 3 of 45 calls settled although all committed, and a client that only watched kept stale rows without a word.

**Cause.** An older node's refusal was taken to be passing for ever.

**Fix.** After ten seconds it is final, in all three clients.

**Test.** `a_view_that_only_older_nodes_are_left_to_refuse_is_lost_in_the_end`, which is replayed.

**Cost.** B9601 is mended only if an upgraded node is found in that time.
