# B2206. An import's postponed row was overwritten by another

**Found by.** The outside test of the fixes, beside the last release.

**How it showed.** Four rows were imported, and the table had three.

**The cause.** The fix of [B1602](B1602-traded-unique-values.md) wrote conflicting rows after the check for duplicate keys, and the counter then gave one the key of another.

**The fix.** Those rows are inserted, and may replace nothing.

**The test.** `a_row_that_waits_for_a_unique_value_is_not_overwritten_by_another`, in `cluster/inputs.rs`.

**What it cost.** None.
