# B4402. A parameter with no type makes a float of a long id

**Found by** the outside check of [B4002's fix](B4002-two-parameters-are-taken-as-whole.md), which brought back the part with a remainder. 495c5681 has all of it.

**How it showed.** Through asyncpg, with an id of 17 digits, `SET rating = seed % $1` stored 288 for 283, and `SET rating = seed - $1` stored 16 for 5. There was no error.

**Cause.** In a value for a float, such a parameter is a float, and so the integer beside it becomes one. Above 2^53 that drops digits.

**Fix.** A remainder that a report would take of integers is refused, as such a division is. The error names both casts.

**The difference** stayed open for a batch, since three ways all seemed bad. Describing the parameter as whole, as PostgreSQL does, lets a driver cut the fraction from `gold * $1`. Refusing it beside every 64-bit column would stop most honest statements. A refusal as the statement runs needs a revision.

All three overlooked that a write is planned again with its arguments. So (`compute/for_floats.rs`):

- If the arguments are whole, the planner works in integers, by the `Ratio` that conditions use, and makes a float of the result alone. That is PostgreSQL's answer. It logs only operations that existed, so it needs no revision.
- In a value with a 64-bit integer, a struct or a subquery, the driver is told `numeric`, which carries both an id and a fraction. Elsewhere it is still told `double precision`.
- A subquery takes the parameter as whole beside an integer, as a report and PostgreSQL do. The driver is now told `numeric` there too, so a fraction arrives and is refused with advice to cast it. Honouring it was not built: a subquery is bound twice, once as a report, and `(SELECT gold / $1 …)` would have had to be refused.
- `COALESCE($1, 1::int)` now follows the rule of `COALESCE($1, 1)`.

**What stays a float's.** An argument that has a fraction makes a float of the integer beside it, as the same constant would.

**The last part.** In `$1 - $2`, with no long integer in sight, both were still `double precision`. Asking for two parameters would not do, since `$1 - 9007199254740992` shows the same. So in a value with any arithmetic, such a parameter is now always `numeric`, unless it meets a float.
The search for long integers is deleted. Both formulas are in the second test below, which was seen to fail. Through asyncpg on real nodes, two ids of 17 digits gave 5, and floats from 5e-324 to 1e300 arrived whole. A negative zero arrives as 0.

**Tests.** In `query/tests/stories/constants.rs`: the test of unclear divisions has the remainder, and there are `a_parameter_that_is_taken_from_a_long_id_is_no_float` and `a_fraction_for_an_integer_in_a_floats_subquery_is_sent_and_refused`. Each was seen to fail without its fix. Sixteen assignments through asyncpg on real nodes gave the right value or that refusal.

**Cost.** `SET rating = $1 % 360` needs a cast. So does a parameter that is now `numeric`, for a driver that converts nothing, such as Rust's `postgres`. By reasoning, such a value takes one more multiplication for each row.
