# B3201. `restore --all` left out a world that was whole

**Found by** the outside check of the second fixes to restores.

**How it showed.** A hub had once been restored alone, and a market had been played on beside it. After the cluster's loss the hub was restored first, and the market was then `left_behind`. The fix of [B2801](B2801-undone-world-returns.md) had brought this.

**Cause.** Every ancestor of a live world counted, even one that was left in the market's own cluster.

**Fix.** A departure counts only if the world that made it was born in another cluster.

**Test.** `restore_sequels::a_world_that_was_played_on_beside_a_lone_restore_is_not_left_behind`.

**Cost.** A few requests for each such departure.
