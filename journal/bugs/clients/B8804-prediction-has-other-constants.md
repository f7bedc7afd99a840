# B8804. A script's constants can have other values in a prediction, so that every prediction is wrong

**Open.** Found by the outside test of prediction at 2f4e801e.

**How it showed.** A script has `const STONE = kinds++; const WOOD = kinds++;`, and two maps drawn from one seeded generator. Predicted reducers use only the second of each pair. `WOOD` is 1 in the world, and 0 in a prediction. The predicted map is another map. `Math.random()` at the top of a file does the same. The build says nothing, and each call counts as predicted until the world corrects it. It showed in 3 runs of 3. With nothing shared, the predictions are right.

**The promise.** `docs/guide/prediction.md`: the client runs "the module's own reducers", if you "give a variable its value where it is declared". It takes plain use.

**Cause, as read.** `sdk/typescript-module/prune.js:65` marks every declaration as pure, and line 85 checks none of those that are dropped.

**A fix to try.** Refuse a dropped declaration that changes what is kept, or compare the kept values in both builds.

**Script.** `tests/known-bugs/prediction-6/b8804_other_constants.mjs`.
