# B1005. Repair gave a dead node's copies to its zone's other node, far past that node's memory

**Found by** the outside stress test.

**How it showed.** Six nodes in three zones were each 45% full. One died. Its neighbour was given rows for 89% of its memory, while the rest stayed under 50%.

**Cause.** `Planner::refuge` ranked zones before room, and no amount of rows ruled a node out. That order suits a new world, whose growth a cap can stop. No cap stops rows that move.

**Fix.** A repair or a drain gives a copy only to a node in the zone that the world needs, and only if that stays within 70% of its memory, or 75% if no node has room. Otherwise the world waits. The directory is exempt, and so is a world that has stopped for want of a second voter.

Sleeping worlds are left out of those shares. A fleet may rightly hold more of them than fit in memory, and counting them would have ended all its repairs.

**What was wrong with the first fix.**

- It put room before zones, and FLT-9 was reworded to allow that. But two voters in one zone can confirm a write and lose it together. Two voters in two zones cannot, so waiting is the safer course, and FLT-9 is as it was.
- An empty machine of the same size could be refused the last of a lost one's copies. The outside test of memory suspected that, and a scenario of the planner showed it. Weights are estimates, and count declared memory, which no cap does, so sound nodes can be over 75%.
  Where no node has room, one may now also carry as many copies and rows as another voter of that world, which is no larger, already does.

**Tests.** In `world/tests/scenarios/placement.rs`: `a_repair_neither_overfills_a_node_nor_leaves_its_zone_and_ends_once_that_has_room`, `a_repair_that_fits_nowhere_waits_until_other_worlds_sleep` and `an_empty_node_of_the_same_size_takes_all_that_a_lost_one_had`.

**Cost.** While a zone is full, some worlds stay on two voters, and a drain there does not end, until a node is added to it. Neither says that memory is the reason.
