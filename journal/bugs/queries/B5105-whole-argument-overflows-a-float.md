# B5105. A whole argument overflows in a value for a float

**Open.** **Found by** the outside check of the fix for [B4402](B4402-long-id-becomes-a-float.md), which caused it. dae2a5ad does not have it.

**How it shows.** `SET power = gold * gold * $1`, with an `i64` of 1e17 and an `f64` column, stores 1e39 for the argument 100000.5. For 100000.0 it is refused, as out of range. It takes a result above 1.7e38, and was one of 6,200 statements that were compared with dae2a5ad.

**Cause, as read.** In `bound` in `query/src/compute/mod.rs`, `gold * gold` becomes a term of type `i64` and drops its ratio. So it is taken to be under 2⁶⁴, and the planner chooses integers, which then overflow.

**It did not go with the rest of B4402,** which changed only the type that a driver is told. Falling back on floats wherever a product might overflow would silently round `gold * gold * $1 - $2`, which is now exact. To fall back only when one does needs a new logged operation.

**No fix was tried.** B4402's fix stays, since this refusal is milder than its wrong values. By reading, `$1::float8` avoids it.

**Test.** `operator-1/b5105_whole_argument_overflows_a_float.py` in `tests/known-bugs` is expected to show it.
