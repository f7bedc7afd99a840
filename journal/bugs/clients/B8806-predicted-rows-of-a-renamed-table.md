# B8806. Predicted rows stay for good if a publish renames their table

**Open.** Found by the outside test of prediction at 2f4e801e.

**How it showed.** A player inserts rows by a predicted reducer, 100 ms from the node. A publish with `--break-clients` renames the table. The view is lost and the cache is emptied, as it should be. After every call has settled, `predicted` still has the rows of the calls that were on their way, and `world.prediction.rows` is 0. It showed in 3 runs of 3. A publish that only adds a table leaves nothing.

**The promise.** VIEW-25: prediction "leaves nothing once its calls have settled". It is rare.

**Cause, as read.** `sdk/typescript/src/prediction/predictor.ts:250` finds a mirror's layer by the name in its schema. A table that has gone has no schema, so `#markWritten` marks nothing before the layer is cleared. Dropping a table takes the same path.

**A fix to try.** Have each mirror remember which of its keys came from the layer.

**Script.** `tests/known-bugs/prediction-6/b8806_rows_of_a_renamed_table.mjs`.
