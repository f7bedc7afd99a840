# B4805. A pooled connection rounds its arguments to a column's former type

**Found by** an outside check of clients across a publish. 495c5681 has it too.

**How it showed.** Through asyncpg, a connection had run `UPDATE item SET gold = $1` while `gold` was an `f32`. After a publish made it an `f64`, 123456789.25 was stored as 123456790, with no error.

**Cause.** A prepared statement is stale only if its result's columns have changed. The driver goes on converting to the parameters' types that it was told. The finder saw PostgreSQL 15 do the same.

**A fix was tried, and undone.** It is [the patch](B4805-prepare-again.patch) beside this page. A statement with a binary number of a type that the node chose was described again at its first `Bind` after each `Sync`, and the driver was told to prepare it again if that type had changed.
It cured this bug, at a round trip for each such statement: on three debug nodes of a busy machine, an update went from 2.3–3.1 ms to 3.4–5.2 ms.

The outside check of the fix found [B5101](B5101-batch-is-dropped-after-a-publish.md), which is worse: asyncpg runs an `executemany` again by itself, with an iterator that it has used up, and reports success for no rows.

**Fix.** Each binary argument carries the type that its driver was told. The node describes the statement again as it plans it, by the same catalog, so there is no round trip and no race with a publish (`query/src/prepared.rs`).
If digits that are now wanted may have been dropped, a write changes nothing and ends its session with `FATAL`, which no driver hides. A query had the same bug, as in `WHERE gold = $1`. It is told to prepare again, which is safe for a read.
A wider integer, a narrower float, a declared type and an argument in text end nothing.

**Test.** `analysts::a_driver_rounds_no_argument_to_a_columns_former_type_and_drops_no_batch` runs asyncpg against a real node, and was seen to fail without the fix.

**Cost.** Such a statement is planned twice, but only once more for a whole batch. That was not timed. After such a publish, each pooled connection that had prepared the write fails once.
