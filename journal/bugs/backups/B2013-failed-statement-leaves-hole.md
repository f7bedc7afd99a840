# B2013. One failed statement left a lasting hole in a feed that was piped to `psql`

**Found by** the second outside test of the operator's tools.

**How it showed.** An insert timed out behind a lock. `psql` went on, and the resume began beyond the hole.

**Cause.** No transaction depended on the one before it.

**Fix.** A temporary table counts the run's transactions that were stored, and each begins with a statement that fails unless all before it were.

**What failed.** The first fix looked for the last row of the transaction before. A reader that deleted the rows which it had handled then broke the feed.

**Test.** `warehouses::a_transaction_needs_the_one_before_it_but_not_that_ones_rows`.

**Cost.** One update for each transaction. The SQL must run in one session.
