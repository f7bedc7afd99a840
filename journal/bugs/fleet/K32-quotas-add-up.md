# K32. Quotas could add up to more than a node has

**How it showed.** By reading. Each world may have 32 GB by default, and nothing looked at their sum, so worlds that kept growing would have every node killed, and again at each restart.

**The cause.** A quota is a world's, and must be, since every copy has to fail the same calls. What a node has left is different on each.

**The fix.** Each node adds up its worlds and says in its pings what is left of 75% of its memory. A primary logs `Input::Cap` once its world is sixteen times the least that any holder has left
(`replicator/fullness.rs`), and lifts it again. The world treats a cap as a second quota, so deletes still work and timers have their leeway. Sizes are counted as quotas count them, and not by the process's
resident memory, which a guest's passing load could raise and the allocator is slow to give back.

**The test.** `a_world_stops_growing_while_its_nodes_are_nearly_full` in `tenants/fullness.rs`, and `a_cap_stops_growth_whatever_the_quota_and_outlasts_a_snapshot_until_it_is_lifted` in `quota.rs`.

**What it cost.** A new input, a field in a snapshot's header and one in each ping. A lone world stops at about 70% of its smallest node.

**On a second reading.** A small node that only reads stopped every world that it held, although nothing is to wait for a read copy. Now only nodes that may vote count: `a_full_node_that_never_votes_stops_no_world`.

**Upgrades.** One was held to the quota and to no cap, so a wide column or many indexes could take a small world to its whole quota before any node said that it was full. Nor was its second copy of
the tables counted. Now nodes count that copy, and each step carries the room that they have for it (`Input::UpgradeWithin`). The world gives the upgrade up
if two steps running pass it, or a player's write passes it by 1 MiB. An upgrade and its reducer also heed a cap. The tests are the last two in `tenants/fullness.rs`, and in `bulk.rs`,
`an_upgrade_cannot_add_indexes_that_its_nodes_have_no_room_for` and the two after it.

That cost another input and another field in the header. It also costs availability: an upgrade that converts a table needs room for it twice, even if it would leave the world smaller, and without that room it
fails where it used to risk the node. Upgrades that run side by side share the room, and may all fail where each alone would fit.

**On a second reading of that.** The world kept the least room that any step had named, so memory that was taken only for a moment, as by another world's upgrade, could fail one that fitted. And its own
drafts counted towards its own cap. Now the primary keeps that least figure, since the nodes' are a little old. An upgrade that passes it stands still for 1.3 s, is given the exact figure, and fails only if that
is too little (`an_upgrade_keeps_to_the_least_room_of_any_step_until_that_is_counted_again`). The room is still measured against 75% of a node, since the rest is what rows take beyond their counted size.
