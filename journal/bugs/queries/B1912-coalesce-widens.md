# B1912. `COALESCE` changed how an `f32` compared

**Found by.** The outside test of clients and connectors.

**How it showed.** `COALESCE(weight, 0) > 0.1` held for a weight of 0.1.

**The cause.** The result was an `f64`, so the constant was no longer rounded as for the column.

**The fix.** With a default that an `f32` holds, it compares as the column does. A result still shows an `f64`, so that its type does not depend on an argument. A default that is shown keeps its digits: 123456789 had become 123456791.99999999.

**The test.** `a_default_does_not_change_how_an_f32_compares`, in `cluster/writes.rs`.

**What it cost.** None.
