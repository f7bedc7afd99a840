# B1916. An old client read a widened float as infinity

**Found by** the second outside test of clients.

**How it showed.** A column grew from `f32` to `f64`, and held 1e300.

**Cause.** C# and Rust checked only whole numbers as they narrowed them.

**Fix.** A finite float that would become infinite closes the client, as a whole number does.

**Left.** The world still rounds the result of a call that was on its way at the switch, since that is in its receipt.

**Test.** `a_float_that_has_outgrown_its_type_is_not_read_as_infinity` in the conformance suite.

**Cost.** None.
