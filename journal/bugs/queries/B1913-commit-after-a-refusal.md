# B1913. `COMMIT` of a transaction whose write was refused answered `COMMIT`

**Found by.** The outside test of clients and connectors.

**How it showed.** `BEGIN`, a refused `DELETE` and `COMMIT` ended as if all had run.

**The cause.** A session did not remember a failure.

**The fix.** It does, until a rollback, and `COMMIT` answers `ROLLBACK`. Queries in between still run, as they did.

**The test.** `a_refusal_turns_its_commit_into_a_rollback_and_does_not_outlast_a_reset`, in `cluster/prepared.rs`.

**What it cost.** None.
