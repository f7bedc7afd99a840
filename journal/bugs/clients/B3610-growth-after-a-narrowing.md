# B3610. A column that a function once narrowed closes its clients when it grows

This is also B3701. **Found by** an outside check and a second reading of [B3602's fix](B3602-conversion-beside-a-widening.md), which brought it.

**How it shows.** A function turns `ore` from `u64` into `u16`, and leaves the module. Later `ore` grows to `u32` with no function. The plan says that clients carry on, and one that knows `u16` closes with `outdated_client`. Taking a last variant from an enum and later adding another does the same.

**Cause.** A client that can read the function's argument takes itself for older than the function. Bindings have only types, and one from before a widening to `u64` would have the same.

**Fix.** A world no longer tells of the narrowing once the column has grown into a type that a client from just before the function cannot read. Such a client closes anyway.

**What stays.** If the column grows past what it was, as from `u32` by `u16` to `u64`, both kinds of client can read it, and both still close. Leaving the function out would let the older one read converted values, which is worse. From revision 8 the plan says so and asks for `--break-clients`, since it reads [the record of retired names](../../decisions/retired-names.md).

**Tests.** `a_column_that_a_function_once_narrowed_may_grow_part_of_the_way_back`, which was an expected failure before the fix. `names::the_plan_knows_that_a_narrowed_column_closes_its_clients_as_it_grows_past_what_it_was` holds the plan's word against what the switch does, and was seen to fail when the plan is not given the record.

**Cost.** A client that is older still, and knows a type no wider than the function's result, reads the converted column, if its type is from before revision 8.
