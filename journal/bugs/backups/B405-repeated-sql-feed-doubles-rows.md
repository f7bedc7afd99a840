# B405. Repeating `changes --sql` doubled rows in the warehouse

**Found by** the outside test of the connectors, and as B614 the outside test of the operator's tools.

**How it showed.** Five purses of 100 added up to 1,000.

**Cause.** The opening reset had the keys of the real changes at its position, so `ON CONFLICT DO NOTHING` dropped it and kept its rows.

**Fix.** Its ordinals begin at 2^40, so it follows those changes and collides with none. A publish now also resets a table that it drops.

**Test.** `feeds::the_opening_reset_shares_no_key_with_the_changes_of_its_position`.

**Cost.** A run without `--after` from a newer snapshot adds a reset and a copy of the rows. The command cannot see the warehouse, so it cannot know that they are needless.
