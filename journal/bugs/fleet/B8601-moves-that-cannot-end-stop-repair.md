# B8601. A drain just after a machine's death stopped repair, and itself, for good

**Found by** the outside test of the fleet at 2f4e801e. f116f0ee did not have it.

**How it showed.** Six nodes held 900 worlds. One machine died, and another's drain began 4 s later. A minute after the grace period, over 70 worlds still had two voters. Losing a rack that had just grown did the same.

**Cause.** Each plan charges every unfinished move to the budgets of its joiner and its primary. A dead voter that has lost its seat counts as a joiner, so each world that the drain had touched went on being charged.
Once a primary's budget was spent, it could begin no repair, and only a repair ends such a move.

**Fix.** The missing rule is that only a move which will end by itself takes any budget. `Planner::is_fetching` leaves out a joiner that is absent, full, out of touch with the directory, or stuck.
And an order that gives a seat back to the voter that still has it sends nothing, so it needs no room.

**Another way.** An order that replaces a joiner could take over that move's share. That frees nothing while there is no node to replace it with, as when a zone's only node is full, and other worlds' repairs would still wait.

**Tests.** `placement::budget`, in `crates/world/tests/scenarios`: the drain, and moves to nodes that are lost, full or stuck.

**Cost.** If absent joiners return together, their primary leads their moves beside a full budget of others. Most such joiners have their copies already.
