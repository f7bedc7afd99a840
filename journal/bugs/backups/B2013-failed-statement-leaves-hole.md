# B2013. One failed statement left a lasting hole in a feed that was piped to `psql`

**Found by** the second outside test of the operator's tools.

**How it showed.** An insert timed out behind a lock. `psql` went on, and the resume began beyond the hole.

**Cause.** No transaction depended on the one before it.

**Fix.** Each begins with a statement that fails unless the last row of the one before is there.

**Test.** `each_transaction_requires_the_last_row_of_the_one_before`, in `cli/src/past/changes.rs`.

**Cost.** One look-up by key for each transaction.
