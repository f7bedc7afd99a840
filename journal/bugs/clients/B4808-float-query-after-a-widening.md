# B4808. After `f32` grows to `f64`, an old TypeScript client's query for 0.1 misses its row

**Found by** the last outside check of clients. 495c5681 has it too.

**How it showed.** `gold.eq(0.1)` found the row with the `f32` 0.1, and found nothing after the widening. An old C# client still finds it.

**Cause.** TypeScript writes the digits that it is given, and the node reads them generously only for an `f32` column. The row now holds 0.10000000149011612. C# and Rust write that exact value.

**What was tried.** The small fix is to write `Math.fround(value)` where the bindings know an `f32`. Both constants were run on a real node after the widening, with one row from before it and one that the old client then stored as 0.1. `eq(0.1)` found only the new row, and `eq(Math.fround(0.1))` only the old one. TypeScript packs arguments by the world's type, so that fix would only change which row is missed.

**What else would do.** Either arguments and look-ups in the cache are rounded to the bindings' types too, or each comparison covers both values. That changes every query of an `f32` column, and helps no client that has shipped.

**Fix.** From revision 8, [the record of retired names](../../decisions/retired-names.md) counts it as a conversion when a column of `f32`, or of an optional one, grows. Old clients that use the column close, and the plan asks for `--break-clients`.

**Test.** `names::a_float_that_is_widened_closes_its_clients_and_an_integer_does_not`, seen to fail with the feature off.

**Cost.** Clients that never compare the column close too, in every language.
