# B8803. A tick that stops while a tenth of its budget is left never commits, if it has grown its memory

**Open.** Found by the outside test of prediction and the recipes at 2f4e801e.

**How it showed.** A TypeScript tick has 5 ms, makes a 512 by 512 `Uint32Array`, and works until `budgetLeft()` is 500. Every tick fails for its budget and names no line, so the world stands still. It showed in 3 runs of 3. With a 256 by 256 array, every tick commits. A like reducer commits if it stops at 1,000.

**The promise.** `docs/guide/modules.md`: "Have it stop while `tx.budget_left()` is still a tenth of its budget". `sdk/module/src/tx.rs:71` adds that this "also pays for clearing up". It takes plain use.

**Cause, as read.** `crates/sandbox/src/host/budget.rs:21` leaves out the clearing up. Once a script's memory has grown, that costs over 500 µs, and more with static data.

**A fix to try.** Subtract the price of growth from the answer. It is fixed for a module, and needs no scan. Rust modules with static data also pay it.

**Script.** `tests/known-bugs/prediction-6/b8803_tenth_of_a_budget.mjs`.
