# B8506. In a subquery, the outer table's name was read as an inner column

**Found by** the outside test of queries at 2f4e801e.

**How it showed.** `SELECT id FROM item WHERE EXISTS (SELECT 1 FROM sale s WHERE s.item.id = item.id)` found every item, since `sale` has a struct column `item`.

**Cause.** A subquery knew nothing of the tables around it, so `item.id` fell back on a field of its own column. The condition compared a value with itself.

**Fix.** A scope knows the names of the tables that enclose it, at any depth, and such a name is never a column. The parser could not decide this: a subquery after `SELECT` is read before the `FROM` that names those tables.

**Test.** `the_name_of_an_outer_table_is_never_taken_for_an_inner_column`, in `world/tests/scenarios/sql_writes.rs`.

**Cost.** `… FROM item WHERE id IN (SELECT item.id FROM sale)` is refused. In PostgreSQL it means the outer row, so it needs `sale.item.id`.
