# B410. After an accepted loss, a resumed feed kept rows that the world had given up

**Found by** the outside test of the connectors, and as B613 the outside test of the operator's tools.

**How it showed.** The reader had 531 gold, and the world 31.

**Cause.** That of [B406](B406-feed-skips-to-restored-world.md).

**Fix.** The same.

**Test.** Those of B406.

**Cost.** None.
