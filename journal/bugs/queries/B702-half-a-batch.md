# B702. A batch that failed was half applied

**Found by.** The outside test of SQL and its connectors.

**How it showed.** `executemany` gave one player 50 gold, failed to take it from another, and said that nothing was changed.

**The cause.** Each `Execute` committed. In PostgreSQL all that comes before a `Sync` is one transaction.

**The fix.** The session gathers writes until `Sync`, holds back its answers, and sends the world one write with all the statements. The log's format is as it was. A query, `BEGIN` or `ROLLBACK` after a write refuses the batch whole, since it would need to see or decide on uncommitted rows. Refusing every second write was rejected because it breaks `executemany`. Committing at `Flush` was rejected because it is not atomic, and refusing at `Flush` because pg8000 sends one after every message. So a client is refused only if it waits five seconds there.

**The test.** `all_that_comes_before_a_sync_happens_wholly_or_not_at_all`, in `cluster/prepared.rs`, and the end of `tests/analysts/reflect.py`.

**What it cost.** A batch has at most 8 MiB: 60,000 short updates passed, and 200,000 were refused. The gateway plans it in one step, and players wait while the world runs it. A driver that waits for a write's answer before its `Sync` can no longer write.
