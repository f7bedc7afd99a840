# B3610. A column that a function once narrowed closes its clients when it grows

**Open** in part. This is also B3701. **Found by** an outside check and a second reading of [B3602's fix](B3602-conversion-beside-a-widening.md), which brought it.

**How it shows.** A function turns `ore` from `u64` into `u16`, and leaves the module. Later `ore` grows to `u32` with no function. The plan says that clients carry on, and one that knows `u16` closes with `outdated_client`. Taking a last variant from an enum and later adding another does the same.

**Cause.** A client that can read the function's argument takes itself for older than the function. Bindings have only types, and one from before a widening to `u64` would have the same.

**Fix.** A world no longer tells of the narrowing once the column has grown into a type that a client from just before the function cannot read. Such a client closes anyway.

**What stays.** If the column grows past what it was, as from `u32` by `u16` to `u64`, both kinds of client can read it, and both still close. Leaving the function out would let the older one read converted values, which is worse. The plan should ask for `--break-clients`, for which it needs the world's former functions.

**Tests.** `a_column_that_a_function_once_narrowed_may_grow_part_of_the_way_back`, which was an expected failure before the fix. `…_past_what_it_was` is expected to fail.

**Cost.** A client that is older still, and knows a type no wider than the function's result, reads the converted column.
