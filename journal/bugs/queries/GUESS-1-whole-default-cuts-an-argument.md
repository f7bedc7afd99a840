# GUESS-1. `SET rating = COALESCE($1, 0)` with 0.25 stored 0

**Found by.** A lead of the outside test of the operator's tools.

**How it showed.** Through asyncpg, a float column got 0, with no error.

**The cause.** A parameter with no type was described as whole beside a whole default, and the driver cut it. By PostgreSQL's rules it is whole there too, but arithmetic for a float already avoids that guess ([B5302](B5302-untyped-division.md)).

**The fix.** `COALESCE` follows the rule of arithmetic: in a value for a float that has no division, such a parameter is a float. With a division it is still whole, and so it is for an integer column, as in `gold = gold * $1`.

**The test.** `nor_is_one_narrowed_in_any_other_value_for_a_float`, in `query/tests/stories/constants.rs`. An outside check through asyncpg found that this case held, and that B4001 and B4002 were left.

**What it cost.** Nothing.
