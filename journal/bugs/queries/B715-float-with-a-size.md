# B715. SQLAlchemy with pg8000 could not compare or store an `f64`

**Found by.** The outside test of SQL and its connectors.

**How it showed.** `$1::FLOAT(53)` was a syntax error.

**The cause.** A cast read no size.

**The fix.** It reads sizes, and is refused if one would round or cut the value.

**The test.** `a_parameter_is_described_as_a_type_that_holds_its_fraction`, in `cluster/prepared.rs`.

**What it cost.** None.
