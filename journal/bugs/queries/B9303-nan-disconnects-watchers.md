# B9303. One row with a NaN disconnected everyone who watched a query that computed with it

**Found by** the outside test of reports at 2f4e801e.

**How it showed.** A player watched `ORDER BY (x - 7) * (x - 7) + y * y … EVERY 100 MS`. Another moved a unit to NaN. The watcher was closed with "a number is out of range", and got no result again.

**Cause.** Arithmetic refused every result that was not finite, even if an operand was not.

**Fix.** Only an overflow of finite operands is out of range. A write evaluates the same expressions from the log, so there this is `writes_compute_with_nan`, of revision 9. A NaN is stored with fixed bits, as it already was.

**Cost.** None.

**Tests.** `a_formula_of_a_nan_or_an_infinity_sorts_last_and_only_an_overflow_fails`, in `query/tests/stories/extremes.rs`, and `world/tests/scenarios/nan_writes.rs` under both revisions.
