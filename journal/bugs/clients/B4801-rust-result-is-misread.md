# B4801. A Rust client read a live sum of 150 as 2⁶³ + 150 after a plain widening

**Found by** the last outside check of clients. 495c5681 has it too.

**How it showed.** A game read `SUM(gold)` with `rows::<(Option<u64>,)>()`. A publish widened `gold` from `u32` to `i64`, which made the sum signed. The same line then gave 9223372036854775958 with no error, against RUN-14.

**Cause.** Packed values carry no types, and `rows` checked only that the bytes unpack. Its documentation promised more. `CachedTable::rows` and `get` were the same.

**Fix.** All three compare the game's type with the columns, by the rule in `sdk/client/src/own_types.rs`, and return an error. The rule refuses only what would be misread. So a game may still nest its tuples as it likes, read a time as an `i64`, or know fewer variants than the world.

**The rest.** `Verdict::value` and `RowChange::unpack` had only bytes. A verdict now holds a `PackedValue`, and a change a `PackedRow`, which know their types and check them by the same rule. Both can be used as their bytes, so most programs that match on them compile as they are. A verdict's type is that of the form which its call was packed for, or the bindings' if they translated it.

**Tests.** `a_sum_that_has_become_signed_is_not_read_as_unsigned` and `views::rows_are_not_read_as_other_numbers_of_the_same_width`, in the Rust client. So is `calls::a_result_is_not_read_as_another_number_of_the_same_width`. All were seen to fail. `types_agree_unless_one_would_read_other_values` has the rule.

**Cost.** Each `rows` or `get` builds and compares a type, which takes a few small allocations for each column (reasoned). Generated tables do not use them.
