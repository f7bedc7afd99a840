# B703. A write that committed was answered as a refused one is

**Found by.** The outside test of SQL and its connectors.

**How it showed.** With both replicas paused, an `UPDATE` got SQLSTATE 57P03, and later committed.

**The cause.** A wildcard arm gave every unlisted code the state that says that nothing ran.

**The fix.** Those codes are listed, and the wildcard gives 08007, which claims nothing. 40003 was passed over, since its class means a rollback and is often retried. The text no longer advises a key, which this protocol cannot send. A read that times out stays 57P03.

**The test.** `a_write_that_may_yet_commit_is_not_reported_as_refused`, in `cluster/prepared.rs`.

**What it cost.** None.
