# B705. A DELETE by one primary key removed 15 rows

**Found by.** The outside test of SQL and its connectors.

**How it showed.** `id = $1::numeric`, or `id = 76561198243149169.0`, matched the id's neighbours too.

**The cause.** A cast appended `.0` to the text, and an integer that met a fraction became a float.

**The fix.** Conditions compute integers and decimals as ratios of integers. An equality between a float and an integer of 2⁵³ or more fails if they would match. See [the decision](../../decisions/typed-arguments.md).

**The test.** `integers_and_decimals_are_compared_without_rounding`, in `query/tests/stories/constants.rs`.

**What it cost.** Such an equality takes about six more operations for each row. Its error says only that a number is out of range.
