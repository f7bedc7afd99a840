# B2805. A feed that was begun again kept the rows of a table that a restore had undone

**Found by** the third outside test of the operator's tools.

**How it showed.** The world was restored to before the publish that added a table. The feed exited with 0, and the warehouse still had that table's rows.

**Cause.** A reset covered only the tables that this life knew of.

**Fix.** In a run without `--after`, the SQL of a reset also empties each wanted table that has rows in the target and is not in the world.

**Test.** `warehouses::a_feed_that_begins_again_empties_a_table_that_only_another_life_had`.

**Cost.** The target reads the world's rows once for each such reset.
