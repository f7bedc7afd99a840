# B8705. A zero became a timer's period if a migration function converted its table

**Found by** the outside test of upgrades at 2f4e801e.

**How it showed.** A gift of 10 gold had 0 in a column that the next module made its `every`. It paid about 30,000 in three seconds.

**Cause.** The check for zeros was skipped whenever the table had a function, on the ground that a function gives periods on purpose. But a function must pass on a column that keeps its name and type.

**Fix.** From revision 9, a column that becomes the period is checked in every row, with or without a function. That includes a new column that a function fills, since it may have copied any other.

The same test had a lead about due times. A due time that moved to another column could delete rows without `--destroy`, if one timer was already later than all of them, as in a paused world. That publish now also needs consent if more rows are overdue afterwards than before.
Comparing row by row would be exact, but a function may change the keys. So a publish that makes as many rows overdue as it postpones, and none later than the latest, still passes.

**Tests.** `nor_does_one_whose_zero_a_function_passes_on_or_copies` and `a_due_time_moves_to_another_column_only_if_that_makes_no_timer_overdue`, in `world/tests/scenarios/roles.rs`. Each also shows the old outcome at revision 8.

**Cost.** Such a switch reads its table's rows once more. A function that means to give a period of 0 must give 1 ms, which is what 0 comes to.
