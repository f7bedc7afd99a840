# K32. Quotas could add up to more than a node has

**How it showed.** By reading. Each world may have 32 GB by default, and nothing looked at their sum, so worlds that kept growing would have every node killed, and again at each restart.

**The cause.** A quota is a world's, and must be, since every copy has to fail the same calls. What a node has left is different on each.

**The fix.** Each node adds up its worlds and says in its pings what is left of 75% of its memory. A primary logs `Input::Cap` once its world is sixteen times the least that any holder has left
(`replicator/fullness.rs`), and lifts it again. The world treats a cap as a second quota, so deletes still work and timers have their leeway. Sizes are counted as quotas count them, and not by the process's
resident memory, which a guest's passing load could raise and the allocator is slow to give back. An upgrade's converted tables are not counted.

**The test.** `a_world_stops_growing_while_its_nodes_are_nearly_full` in `tenants/fullness.rs`, and `a_cap_stops_growth_whatever_the_quota_and_outlasts_a_snapshot_until_it_is_lifted` in `quota.rs`.

**What it cost.** A new input, a field in a snapshot's header and one in each ping. A lone world stops at about 70% of its smallest node.

**On a second reading.** A small node that only reads stopped every world that it held, although nothing is to wait for a read copy. Now only nodes that may vote count: `a_full_node_that_never_votes_stops_no_world`.

**Still open.** An upgrade is held to the world's quota, and to no cap. One that adds a wide column or many indexes can take a world from small to its whole quota before any node says that it is full.
To heed a cap would not be enough, since such a world has none yet: the primary would have to log the room that its nodes have with each upgrade.
