# B4808. After `f32` grows to `f64`, an old TypeScript client's query for 0.1 misses its row

**Open.** **Found by** the last outside check of clients. 495c5681 has it too.

**How it showed.** `gold.eq(0.1)` found the row with the `f32` 0.1, and found nothing after the widening. An old C# client still finds it.

**Cause.** TypeScript writes the digits that it is given, and the node reads them generously only for an `f32` column. The row now holds 0.10000000149011612. C# and Rust write that exact value.

**What was tried.** The small fix is to write `Math.fround(value)` where the bindings know an `f32`. Both constants were run on a real node after the widening, with one row from before it and one that the old client then stored as 0.1. `eq(0.1)` found only the new row, and `eq(Math.fround(0.1))` only the old one. TypeScript packs arguments by the world's type, so that fix would only change which row is missed.

**What would do.** Either arguments and look-ups in the cache are rounded to the bindings' types too, or each comparison covers both values. A live query is its text, so the constants must be written that way before any upgrade. That changes every query of an `f32` column, and must keep the rule that 16777217 is above 16777216. It was too large for the round's last batch.

**Test.** `operator-1/b4808_typescript_does_not_carry_on.py float` is expected to show it.
