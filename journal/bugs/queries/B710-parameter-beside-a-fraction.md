# B710. In `$1 - 0.1` the parameter was described as bigint

**Found by.** The outside test of SQL and its connectors.

**How it showed.** asyncpg sent 4 for 4.75, and a `DELETE` removed another row.

**The cause.** Only a column could make a parameter fractional.

**The fix.** A constant does too, and it is described as `numeric`. See [the decision](../../decisions/typed-arguments.md).

**The test.** `a_parameter_is_described_as_a_type_that_holds_its_fraction`, in `cluster/prepared.rs`.

**What it cost.** None.
