# B8808. After the nodes' clocks are set back, players' clocks run ahead of the world, and interpolation stops for minutes

**Open.** Found by the outside test of prediction and the clock at 2f4e801e.

**How it showed.** The nodes' clocks go back by 2 s, as NTP may set them. A minute later, a connected player's `clock.now()` is 1.7 s ahead of a newcomer's. None of that player's frames is interpolated, and all of the newcomer's are. At 0.5%, mending takes five more minutes. It showed in 3 runs of 3. With the clocks left alone, both are smooth.

**The promise.** `docs/guide/prediction.md`: `clock` is "an estimate of the world's time". `clock.ts` puts `renderTime` at "`delayMs` before that of an update which comes promptly now". It takes an ordinary fault.

**Cause, as read.** A world's time runs up to 5% slow to approach the clocks. `sdk/typescript/src/clock.ts:53` slips only 0.5%, and line 75 ignores every later sample. Rust and C# have the same constant. A prediction's `tx.time` comes from this clock.

**A fix to try.** Slip faster than a world can, while all recent samples are behind.

**Script.** `tests/known-bugs/prediction-6/b8808_clocks_set_back.mjs`.
