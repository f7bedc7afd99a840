# B8703. An old client read a new column of another type that had taken its column's name

**Found by** the outside test of upgrades at 2f4e801e.

**How it showed.** `gold` was renamed, and a new `f32` took its name. A query that named it read 999 for every hero.

**Cause and fix.** As for [B8701](B8701-conversion-is-forgotten.md). The publish still needs no `--reuse`, since the old clients now close.

**Tests.** `so_is_one_whose_name_has_passed_to_a_column_of_another_type` in `world/tests/scenarios/names.rs`, and `a_name_that_passes_to_a_column_of_another_type` in `conformance/readings.rs`.

**Cost.** None beyond B8701's.
