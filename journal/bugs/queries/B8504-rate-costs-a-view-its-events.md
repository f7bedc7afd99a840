# B8504. A publish that only added something dropped every view with `EVERY`, and its events

**Found by** the outside tests of queries, of histories (B8102) and of upgrades (B8707), at 2f4e801e.

**How it showed.** A player watched an event, and a count with `EVERY 500 MS`. A publish added a table, an index or a column. The whole view was loaded again, and up to 24 events never came.

**Cause.** A sampled query was kept only if its tables had the same numbers and definitions. One ended feed drops its whole view.

**Fix.** It is [planned again from its text](../../decisions/carrying-views-by-their-names.md), if the tables that it names have the same readers and its result the same columns. The gateway's series takes the new plan and keeps its turn.
With the old numbers, it would have come due by other tables' changes.

**Left.** `SELECT * … EVERY` is still loaded again when its table gains a column. `a_result_whose_own_columns_grow_outlasts_the_publish_too` shows that, and is expected to fail.

**Cost.** One planning of each such text at a publish that touches its tables.

**Tests.** `a_query_with_a_rate_outlasts_additions_and_comes_due_by_its_tables_new_numbers`, in `query/tests/stories/origins.rs`; `a_series_keeps_its_turn_at_a_publish_and_reads_its_table_by_the_new_number`, in the gateway; and `query/tests/generated/publishes.rs`.
