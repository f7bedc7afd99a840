# B405. Repeating `changes --sql` doubled rows in the warehouse

**Found by** the outside test of the connectors, and as B614 the outside test of the operator's tools.

**How it showed.** Five purses of 100 added up to 1,000.

**Cause.** The opening reset had the keys of the real changes at its position, so `ON CONFLICT DO NOTHING` dropped it and kept its rows.

**Fix.** Its ordinals begin at 2^40, so it follows those changes and collides with none. A publish now also resets a table that it drops.

**What fell short.** With only that, a repeat from a newer snapshot added a reset and a copy of the rows, and the manual's "a repeat adds nothing" had become "doubles nothing".
The opening now goes to a temporary table, and is stored only for a table whose changes since its last reset do not add up to the same rows.

**Tests.** `feeds::the_opening_reset_shares_no_key_with_the_changes_of_its_position`, and `warehouses::a_repeat_from_a_later_snapshot_adds_rows_only_if_some_are_missing`.

**Cost.** A run without `--after` has the target read each table's changes since its last reset.
