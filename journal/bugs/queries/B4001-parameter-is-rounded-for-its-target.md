# B4001. A parameter was rounded to an `f32` because the result went to one

**Found by** the outside check of clients at b27bd50b.

**How it showed.** Through asyncpg or pg8000, `SET took = ($1 - began) * 0.000001` stored 124.22 for a minute, and `SET took = gold - $1` stored 2 for 1. `took` was an `f32`. There was no error.

**Cause.** In a value for a float, a parameter with no type was described as having the column's type. The driver rounded it to that, before the subtraction. [GUESS-1's fix](GUESS-1-whole-default-cuts-an-argument.md) had spread this to `COALESCE`.

**Fix.** It is described as `double precision`, which holds any time and any integer up to 2^53. A larger one needs `$1::bigint`.

**Other ways,** not built. `numeric` would carry every digit to the node, but the arithmetic there would be a float's all the same.

**Test.** `nor_is_one_narrowed_in_any_other_value_for_a_float`, in `query/tests/stories/constants.rs`. It fails without the fix.

**Cost.** None, by reasoning: only the planning of a write changes.
