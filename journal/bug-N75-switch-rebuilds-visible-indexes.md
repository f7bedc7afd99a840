# N75. The switch of an upgrade rebuilds a table's indexes of visible rows in one go

**This is open.** The fix for [N26](bug-N26-hidden-value-by-cost.md) caused it. That fix stays, because the old bug gave away hidden values, and this one is a wait that loses nothing.

**How it shows.** [UPGRADES.md](../docs/UPGRADES.md#what-it-costs) bounds an upgrade's stalls at 50 ms. If it changes the columns, indexes or rule of a table whose rule shows some rows to everyone, the world
stops at the switch. Building the copies took 0.7 s for 2 million rows in the store alone, and grows with them. It has not been timed on a cluster.

**The cause.** A draft keeps the sieve's copies of the indexes only if the table's definition is the same (`store/src/draft.rs`). Otherwise the executor has them made again from every row, on the world's
thread, before it gives the views the new tables (`executor/src/running/editions.rs`).

**What there is to try.** Neither has been tried.

- The draft could build them as it builds a declared index. But a new rule, or a column added at the end, may convert no rows, so it would need steps of its own. The step at which an upgrade goes live is an outcome.
- If the sieve passes the same rows and the key is the same, the copies of the indexes that stay could be kept. That would leave only new rules and new indexes.

**The test.** `the_switch_of_an_upgrade_does_not_read_a_whole_table` in the query crate's `upkeep.rs`, which is expected to fail.
