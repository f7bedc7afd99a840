# B4002. A parameter for a float still lost its fraction, beside another or near a division

**Found by** the outside check of [GUESS-1's fix](GUESS-1-whole-default-cuts-an-argument.md).

**How it showed.** Through asyncpg, `SET rating = COALESCE($1, $2)` with 0.25 stored 0. `rating / (1 + $1)` with 0.5 changed nothing, and `COALESCE($1, 0) / 2` with 5.0 stored 2. There was no error.

**Cause.** Three fixes had each mended a case. One `/` or `%` anywhere in a value made all its parameters whole, and only a division straight after arithmetic on one was refused.

**Fix.** One rule replaces them. In a value for a float, a parameter with no type is always a float. The binder follows which terms are floats only for that reason, and refuses a division that a report would do in integers. A remainder was thought to be the same either way, which [it is not](B4402-long-id-becomes-a-float.md).

**Other ways,** not built. Refusing every parameter that would be taken as whole is simpler, but `rating / (1 + $1)` worked in 495c5681 and has only one meaning.

**Tests.** `nor_is_one_narrowed_in_any_other_value_for_a_float` and the one before it, in `query/tests/stories/constants.rs`. Both fail without the fix.

**Cost.** `SET rating = gold / '2'` now needs a cast too, since quoted text has no type either.
