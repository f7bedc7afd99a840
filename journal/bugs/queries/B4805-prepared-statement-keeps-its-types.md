# B4805. A pooled connection rounded its arguments to a column's former type

**Found by** an outside check of clients across a publish. 495c5681 has it too.

**How it showed.** Through asyncpg, a connection had run `UPDATE item SET gold = $1` while `gold` was an `f32`. After a publish made it an `f64`, 123456789.25 was stored as 123456790, with no error.

**Cause.** A prepared statement was stale only if its result's columns had changed. The driver went on converting to the parameters' types that it had been told.

**Fix.** If a number is sent in binary, as a type that the node chose, the statement is described again at its first `Bind` after each `Sync`. If that type has changed, other than from one integer to another, the driver is told to prepare it again. asyncpg does that by itself.

**What is left.** A publish that ends between that check and the statement's own planning, a moment later, goes unseen for that one batch.

**Other ways,** not built. Each argument could carry the type that it was sent as, for the planner to compare. That would close the gap and save the round trip, but needs a new field in requests and a new kind of error.

**Test.** `prepared::a_statement_is_prepared_again_if_its_driver_would_round_an_argument_to_a_former_type` fails without the fix. The script that first showed it now passes.

**Cost.** One more round trip to the primary for such a statement, or for a whole `executemany`. Measured with asyncpg on three debug nodes of a busy machine, as medians of 300 at each node: a read by key went from 1.1–1.5 ms to 1.8–3.0 ms, and an update from 2.3–3.1 ms to 3.4–5.2 ms. Text arguments and declared types cost nothing more.
