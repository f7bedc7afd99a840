# B9305. In C, two columns of a result could get one name

**Found by** the outside test of what users of other databases have reported, at 2f4e801e.

**How it showed.** `SELECT gold AS "金貨", gems AS "宝石"` gave the JSON `{"__":500,"__":3}`.

**Cause.** The text of a type has only ASCII words, and nothing looked for collisions once the other letters were replaced.

**Fix.** A name that has to change gets underscores until it differs from the rest.

**Test.** `the_columns_of_a_result_keep_different_names`, in `sdk/c/src/rows.rs`.

**Cost.** None.
