# B717. A query was cut off at a NUL, so a DELETE lost its WHERE

**Found by.** The outside test of SQL and its connectors.

**How it showed.** A NUL in a comment deleted every row.

**The cause.** `pgwire` reads SQL up to the first NUL, and drops the rest of the message.

**The fix.** A `Query` or a `Parse` must end where its fields do, or is refused with 08P01.

**The test.** `sql_with_a_nul_in_it_is_refused_and_not_cut_short`, in `cluster/prepared.rs`.

**What it cost.** None.
