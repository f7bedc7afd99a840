# B301. Sleeping worlds escaped the cap

**Found by** the outside test of fleets.

**How it showed.** On nodes of 200 MB, four worlds each grew to the cap and fell asleep. Querying them loaded 576 MB of rows.

**Cause.** The cap counted only the copies that were awake, and waking asked for no room ([B1001](B1001-sleepers-wake-together.md)).

**Fix.** The cap also keeps room for the node's largest sleeping world, in memory and for its snapshot on disk. So any one sleeper can always be woken. Counting all of them was not tried, since a node is meant to hold more idle worlds than it could load.

**Test.** `tenants::memory::a_world_cannot_grow_into_the_room_that_a_sleeping_one_needs_to_wake`.

**Cost.** Worlds are capped sooner, by the size of that sleeper.
