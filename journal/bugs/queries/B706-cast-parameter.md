# B706. `$1::float8` was described as bigint, or was not counted

**Found by.** The outside test of SQL and its connectors.

**How it showed.** asyncpg sent 4 for 4.75, and an `INSERT` was told to give 2 arguments of 3.

**The cause.** A cast replaced the parameter with the number 1.0, and a write counted only parameters that had met a column.

**The fix.** The parser counts parameters and notes their casts. `rating + $1` in a select list, and one parameter that meets both an integer and a float, lost fractions in the same way and are mended too. See [the decision](../../decisions/typed-arguments.md).

**The test.** `a_parameter_is_described_as_a_type_that_holds_its_fraction`, in `cluster/prepared.rs`.

**What it cost.** `$1::timestamptz` is described as that, so a driver that goes by the description must send a time and not microseconds.
