# B1005. Repair gave a dead node's copies to its zone's other node, far past that node's memory

**Found by** the outside stress test.

**How it showed.** Six nodes in three zones were each 45% full. One died. Its neighbour was given rows for 89% of its memory, while the rest stayed under 50%.

**Cause.** `Planner::refuge` ranked zones before room, and no amount of rows ruled a node out. That order suits a new world, whose growth a cap can stop. No cap stops rows that move.

**Fix.** For a repair or a drain, room comes first. Balancing parts the zones again when it can. A node is ruled out if the copy would take it past 75%, and the world then waits. The directory is exempt, and so is a world that has stopped for want of a second voter.

Sleeping worlds are left out of the 75%. A fleet may rightly hold more of them than fit in memory, and counting them would have ended all its repairs.

**Tests.** In `world/tests/scenarios/placement.rs`: `a_repair_leaves_its_zone_rather_than_overfill_a_node_and_the_zones_part_again_later` and `a_repair_that_fits_nowhere_waits_until_other_worlds_sleep`.

**Cost.** While a zone is full, some worlds have two voters in another, so the two halves of FLT-9 cannot both hold and room wins. In a fleet that is full everywhere, a world stays on two voters and a drain does not end until a node is added. Neither says that memory is the reason.
