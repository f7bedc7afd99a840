# B1113. A query could miss confirmed writes if its copy was rebuilt under it

**Found by** seed 458, at 99be31a5. It was not shown on real nodes.

**How it showed.** Promise 3: a query for the latest rows was asked after position 380 had been seen, and read position 221.

**Cause.** Such a query takes two steps: the gateway has the copy sync, and then sends the query to the executor. A request remembered that its world had synced, but not which state had said so. Node 2 had caught up from a peer's snapshot. A millisecond later it gave that state up, to run its log again from the start (`replay_if_unwitnessed`). The new state refuses a query that was planned for the old one, but the gateway then only planned it again, and the new state answered in the middle of its replay. Any rebuild could do the same.

A status without a state fails the reads that wait for a result. It misses one whose sync's answer is still on its way, since statuses come straight from the replicator and answers go through a view actor.

The fault is the product's, and 38b04800 has the same code.

**Fix.** A request notes which state answered its sync, and syncs again if the copy has had another since. A state's catalog and its answers reach a gateway by the same view actor, in order, so the catalog that the gateway has names the state that answered.

**Test.** `a_read_syncs_again_if_the_state_that_synced_has_been_replaced` in `node/tests/greetings.rs`, which fails without the fix. With the fix alone on 99be31a5, seed 458 runs the same until the rebuild, and the query then reads position 385. There is no directed scenario.

**Cost.** One more sync for a request whose copy is loaded again under it.

**Its siblings.** Reads of logs, failed timers and the outbox also sync first, and so does the `connect` that admits a query. They named no state to the executor, so a new state would have answered them in the middle of its replay.
Those three answers name a position, which promise 5 covers, and an old state could admit a player who has since been shut out. That was read in the code, and not shown on real nodes or by a seed.

They now name the state that synced, and any other refuses them. Going by the catalog would not do, since a state has none until it reaches its module. So a sync's answer names its state, and a refusal always leads to another sync.
That costs a query one more sync if an upgrade switches under it, which is reasoned. The tests are `so_does_one_that_is_no_query_…` in `greetings.rs`, and `a_read_that_follows_a_sync_…` in `views.rs`. Both were seen to fail with the new check taken out.
