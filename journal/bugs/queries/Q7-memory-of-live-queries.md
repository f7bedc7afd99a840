# Q7. The memory of live queries had no bound

**How it showed.** Eleven connections of one guest, each with 1,024 queries of 1,024 values, took 2.5 GB. So could short queries whose subqueries found a long text.

**The cause.** Queries were counted for each connection, and never weighed. What a subquery found was copied into each feed, long after it had been let in.

**The fix.** A feed is weighed by its conditions, their texts and its anchors, and holds that much of a room that the whole node shares (`views/src/memory.rs`). So do the plain queries and the triggers that
a derived one comes to, each time that it does. Memory is in the name of whoever first needed it, so equal queries count once, and a shared query grows as long as any of its watchers has room. Small views have a
second room, which large ones cannot take. The text that a subquery finds is paid for before it is copied.

**The test.** `the_live_queries_of_a_player_have_a_share_of_memory_and_a_small_view_still_fits` in `tenants/watching.rs`, and `what_subqueries_find_takes_memory_too_and_all_of_it_is_given_back` in `blame.rs`.

**What it cost.** A lock for each feed that is opened or closed. One address or player may have about 140 MiB of queries, and twice that in small views. Many addresses can still have new queries refused, as LIMITS.md says.

**On a second reading.** Both rooms were 1 GiB on any machine, which is all that a small one has, and too little for a large one's honest players. They now go by its memory:
`small_views_cannot_fill_a_small_machine_and_have_more_room_on_a_large_one`.

**The original case, run again.** Its first view is now refused as too costly to plan, so it was sent in small steps, on 250 connections. The bound on memory refused it, and the node grew by 193 MB.
