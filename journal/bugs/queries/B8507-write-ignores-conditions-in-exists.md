# B8507. A write ignored all but the first condition inside `EXISTS`

**Found by** the outside test of queries at 2f4e801e.

**How it showed.** `DELETE FROM avatar WHERE EXISTS (SELECT 1 FROM report r WHERE r.avatar = avatar.id AND r.reason = 'cheat' AND r.upheld)` deleted three avatars, where the same `SELECT` found one.

**Cause.** A parsed query kept its conditions in a list. A write's subquery reads one table, so that list had one entry at most, and the write took the first. Then `EXISTS` came, and split a `WHERE` into several entries.

**Fix.** A query has one optional condition, so there is no first to take. Passing the whole list would have mended this caller, and left the trap for the next.

**Test.** `a_query_an_update_and_a_delete_all_hit_the_rows_that_their_condition_means`, in `world/tests/scenarios/sql_writes.rs`, runs 3,000 generated conditions as a `SELECT`, an `UPDATE` and a `DELETE`.
It holds all three against a plain evaluator, and not only against each other, since [B8506](B8506-outer-table-read-as-a-column.md) was wrong in all three alike.

**Cost.** None. The log holds a write's plan, and not how it was made, so old logs replay as they ran and no revision was needed.
