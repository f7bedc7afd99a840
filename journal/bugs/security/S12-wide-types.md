# S12. Wide types were copied for each query and import

**How it showed.** A table had a column of 100,000 fields. A guest named it in 1,000 live queries, and one message of 37 kB took each node past 2.5 GB.

**The cause.** Each query's result has its own copy of its columns' types, and so has each import and each HTTP call that waits for its value. None was counted.

**The fix.** A copy is counted by its real size (`Type::footprint`): in a query's plan and its view (Q1), or in the gateway's room for large requests. Sharing the types
would not have been enough, since each result's type is also written out for the client.

**The test.** `a_view_is_bounded_by_the_size_of_its_plans_and_a_full_ordinary_one_fits` in `tenants/guests.rs`, and
`a_short_query_cannot_bring_in_a_huge_rule_or_many_copies_of_a_wide_type` in `prying.rs`.

**What it cost.** A column whose type has over about 100,000 parts can be read only by a live `SELECT *`.

**On a second reading.** All shared one room, so a token that kept slow queries waiting had another world's imports refused. A world's queries, its calls, and each token now take only while they
hold less than is free, of 128 MiB, and the owner is not counted. The test is `one_worlds_queries_leave_room_for_its_calls_and_for_other_worlds` in `errand/room.rs`.

## Empty imports

**How it showed.** Imports of no rows, 80 at once on each node, took the nodes to 2.5 GB, broke their links and killed one.

**Cause.** Each import carried its table's columns, here 1 MB, and counted as no bytes. Encoding a type also cloned it.

**Fix.** An input counts as its encoded length ([X6](../modules/X6-restore-of-empty-rows.md)). Columns that take over 4 KiB are logged as their hash, in one column
whose name no table can have, so old imports read as they did. A type is encoded without being cloned.

**Tests.** `cluster/tenants/entries.rs`, and `world/tests/scenarios/bulk.rs` for an import that meets other columns.

**Cost.** A new form of an import in the log, which an older binary would refuse.
