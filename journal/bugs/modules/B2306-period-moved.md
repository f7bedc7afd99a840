# B2306. Giving `every` to a new column ended every repeating timer, without `--destroy`

**Found by** the outside test of the fixes to modules and clients.

**How it showed.** The new column was empty, so five timers were gone two seconds later.

**Cause.** The fix to B808 counted a loss only if no column had the role afterwards.

**Fix.** Taking the role from a column needs consent, wherever it goes.

**Test.** `a_period_is_moved_to_another_column_only_with_consent` in `crates/types/src/upgrade/review/tests.rs`.

**Cost.** It needs consent even if a migration fills the new column.
