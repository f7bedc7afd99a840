# B8801. One predicted call that loops over a buffer freezes the page for minutes

**Open.** Found by the outside test of prediction at 2f4e801e.

**How it showed.** A predicted reducer with 10 ms of budget loops for ever, clearing a 500 KiB array. The world stops it at once. In Chromium, one prediction takes up to 5 s, and is repeated for each tick that queued meanwhile. One page stayed frozen for over two minutes. It showed in 3 runs of 3. Without the clearing, the call settles in 0.2 s. In Rust, with the usual budget, one prediction took 2.8 s.

**The promise.** `docs/guide/prediction.md`: a prediction gives up if it "runs too long". It takes plain use, with a buggy reducer.

**Cause, as read.** `crates/builder/src/predicted/instrument.rs:211` counts no steps for `memory.copy` or `memory.fill`. `sdk/typescript/src/prediction/predictor.ts:210` runs a call again although it ran too long.

**A fix to try.** Charge bulk writes by the byte, as the world does. Never repeat a call that ran too long.

**Script.** `tests/known-bugs/prediction-6/b8801_frozen_page.mjs`, with `runaway`.
