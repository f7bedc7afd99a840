# B713. In a report, a sum of floats that did not fit was infinity

**Found by.** The outside test of SQL and its connectors.

**How it showed.** `COALESCE(SUM(rating), 0)` gave `inf`, where a bare `SUM` was refused.

**The cause.** The second accumulator of [B704](B704-average-of-durations.md) lacked the check.

**The fix.** There is one accumulator.

**The test.** `a_sum_of_floats_that_does_not_fit_is_an_error_in_a_report_too`, in `query/tests/stories/constants.rs`.

**What it cost.** None.
