# B4805. A pooled connection rounds its arguments to a column's former type

**Open.** **Found by** an outside check of clients across a publish. 495c5681 has it too.

**How it showed.** Through asyncpg, a connection had run `UPDATE item SET gold = $1` while `gold` was an `f32`. After a publish made it an `f64`, 123456789.25 was stored as 123456790, with no error.

**Cause.** A prepared statement is stale only if its result's columns have changed. The driver goes on converting to the parameters' types that it was told. The finder saw PostgreSQL 15 do the same.

**A fix was tried, and undone.** It is [the patch](B4805-prepare-again.patch) beside this page. A statement with a binary number of a type that the node chose was described again at its first `Bind` after each `Sync`, and the driver was told to prepare it again if that type had changed.
It cured this bug, at a round trip for each such statement: on three debug nodes of a busy machine, an update went from 2.3–3.1 ms to 3.4–5.2 ms.

The outside check of the fix found [B5101](B5101-batch-is-dropped-after-a-publish.md), which is worse: asyncpg runs an `executemany` again by itself, with an iterator that it has used up, and reports success for no rows.

**Not tried.** For a write, the node could end the session with an error that names the cause, which no driver hides. Until then, connect again after a publish that changes a number's type.

**Test.** `operator-1/b4805_prepared_write_keeps_its_types.py` in `tests/known-bugs` is expected to show it.
