# B8702. A client read a converted column if its table had lost another column before

**Found by** the outside test of upgrades at 2f4e801e.

**How it showed.** After `colour` was dropped, and `gold` was later multiplied by 1,000 and widened, the oldest client read 5,000 for 5.

**Cause.** A client heeds a function only if that takes every column that it knows, and the world made up only the table's form just before the conversion.

**Fix.** The world tells of each earlier form of that table too. No client had to change.

**Tests.** `so_is_one_whose_table_had_lost_another_column_before_the_conversion` in `world/tests/scenarios/names.rs`, and `a_conversion_after_another_column_was_dropped` in `conformance/readings.rs`.

**Cost.** As for [B8701](B8701-conversion-is-forgotten.md). And if an earlier form has a column that was narrowed and has grown since, its function also closes the clients from between those two, which could have played on (B9909, from the outside check of the fixes).
Leaving that form out would let the clients from before it misread the converted column, so the error is kept.
