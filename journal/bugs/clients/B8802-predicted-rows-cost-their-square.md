# B8802. Predictions that write many rows take time by the square of their number, and freeze the page

**Open.** Found by the outside test of prediction at 2f4e801e.

**How it showed.** A player makes 40 calls, and each inserts 50 rows into a table with a unique index. Each is well within its budget. In Chromium the calls take 10 s or more to settle, and none gives up. It showed in 3 runs of 3. If the index is not unique, they take 0.2 s.

**The promise.** `docs/guide/prediction.md`: a prediction "takes 0.03 ms when it follows another", and gives up if it "runs too long". It takes plain use.

**Cause, as read.** `sdk/typescript/src/prediction/layered-table.ts:88` makes a key for every predicted row of the table at each scan, and line 66 does that at each check of a unique index. None of it counts as steps. Every update repeats it all.

**A fix to try.** Keep the layer's rows in sorted indexes, and bound the time that one round of predictions may take.

**Script.** `tests/known-bugs/prediction-6/b8801_frozen_page.mjs`, with `blocks`.
