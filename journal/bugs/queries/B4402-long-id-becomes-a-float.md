# B4402. A parameter with no type makes a float of a long id

**Open** in part. **Found by** the outside check of [B4002's fix](B4002-two-parameters-are-taken-as-whole.md), which brought back the part with a remainder. 495c5681 has all of it.

**How it showed.** Through asyncpg, with an id of 17 digits, `SET rating = seed % $1` stored 288 for 283, and `SET rating = seed - $1` stored 16 for 5. There was no error.

**Cause.** In a value for a float, such a parameter is a float, and so the integer beside it becomes one. Above 2^53 that drops digits.

**Fix.** A remainder that a report would take of integers is refused, as such a division is. The error names both casts.

**Still open.** The difference is rounded. Describing the parameter as whole was the earlier rule, and cut the fraction from `gold * $1`. Refusing it beside every 64-bit column would stop most honest statements. A refusal as the statement runs, when an integer loses digits, needs a revision and was not built.
The opposite is left in a subquery: `SET rating = (SELECT gold * $1 …)` takes the parameter as whole, as a report and PostgreSQL do.

**Tests.** In `query/tests/stories/constants.rs`, the test of unclear divisions has the remainder, and `a_parameter_that_is_taken_from_a_long_id_is_no_float` is expected to fail.

**Cost.** `SET rating = $1 % 360` needs a cast.
