# GUESS-1. `SET rating = COALESCE($1, 0)` with 0.25 stored 0

**Found by.** A lead of the outside test of the operator's tools.

**How it showed.** Through asyncpg, a float column got 0, with no error.

**The cause.** A parameter with no type was described as whole beside a whole default, and the driver cut it. By PostgreSQL's rules it is whole there too, but arithmetic for a float already avoids that guess ([B5302](B5302-untyped-division.md)).

**The fix.** `COALESCE` follows the rule of arithmetic: in a value for a float that has no division, such a parameter is a float.

**The test.** `nor_is_one_narrowed_in_any_other_value_for_a_float`, in `query/tests/stories/constants.rs`. An outside check through asyncpg found that this case held, and that B4001 and B4002 were left.

**The rest.** For an integer column, `gold = gold * $1` with 0.5 still stored 0. The parameter is still worked out as an integer there, so that whole arguments stay exact, but a driver is told `numeric`. It then sends the fraction, which is refused with the advice to cast it.
Working it out as a float would have rounded 64-bit ids, and made `gold / $1` need a cast. The test is `a_fraction_in_arithmetic_for_an_integer_is_sent_and_refused`, in `query/tests/stories/meanings.rs`.

The outside check of the fixes found that this missed arithmetic that is only inside a subquery (B9908), which now follows the same rule. In a condition, a parameter is still described as PostgreSQL would describe it.

**A wrong turn.** At first all arithmetic got that rule. An existing test then failed: Rust's driver refused an `i64` for `balance = balance + $1`, the commonest write of all.
So a plain sum keeps its integer parameter, as `gold = $1` does. A driver that cuts fractions still cuts one there, as it does with PostgreSQL.

**What it cost.** In a product or a quotient, a driver that insists on the described type, and is given an integer, needs `$1::bigint`.
