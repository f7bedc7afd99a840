# B5302. `SET d = d * ($1 / 100)` with 50.0 stored 0

**Found by.** A lead of the outside check of clients at e74c00ea.

**How it showed.** Through asyncpg, 495c5681 halved the float. After the fix of [B712](B712-division-in-set.md) the same program wrote 0, with no error.

**The cause.** A parameter with no type was taken as whole beside an integer, and the driver then sent 50. PostgreSQL does so too, but it is a guess that decides what is stored.

**The fix.** In a value for a float, an integer division is refused once such a parameter has been taken as whole, and the error names both casts. Describing it as a float would have made a write differ from a report again.

**The test.** `a_parameter_with_no_type_is_not_taken_as_whole_for_a_division_that_a_float_stores`, in `query/tests/stories/constants.rs`.

**What it cost.** Such a statement needs a cast even if a whole division is meant.
