# B704. `AVG` of a duration panicked every copy that was asked

**Found by.** The outside test of SQL and its connectors.

**How it showed.** One `SELECT AVG(lasted)` made each of three nodes panic 17 times.

**The cause.** Reports had an accumulator of their own. The type checker took times for integers, and it did not.

**The fix.** `once/sum.rs` serves reports, ordinary queries and live totals. It reads a value as arithmetic does, and a report gets an error for anything else.

**The test.** `every_total_of_every_type_is_answered_or_refused`, in `query/tests/stories/constants.rs`.

**What it cost.** None.
