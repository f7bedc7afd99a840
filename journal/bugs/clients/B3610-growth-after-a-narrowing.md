# B3610. A column that a function once narrowed closes its clients when it grows

**Open.** **Found by** a second reading of [B3602's fix](B3602-conversion-beside-a-widening.md), which brought it.

**How it shows.** A function turns `ore` from `u64` into `u16`, and leaves the module. Later `ore` grows to `u32` with no function. The plan says that clients carry on, and one that knows `u16` closes with `outdated_client`. Taking a last variant from an enum and later adding another should do the same.

**Cause.** A client that can read the function's argument takes itself for older than the function. Bindings have only types, and one from before a widening to `u64` would have the same.

**Why it stays.** Leaving such a function out would let that older client read converted values, which is worse. The plan should ask for `--break-clients`, for which it needs the world's former functions. To spare the newer client, the world must record plain widenings too.

**Test.** `a_column_that_a_function_once_narrowed_may_grow_under_its_clients` in `world/tests/scenarios/payroll.rs` is expected to fail.
