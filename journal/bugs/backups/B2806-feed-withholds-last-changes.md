# B2806. A feed whose table had been dropped stored neither its last changes nor the reset

**Found by** the third outside test of the operator's tools.

**How it showed.** Each resumed run exited with 1, and PostgreSQL got nothing.

**Cause.** The feed failed for want of the table after it had printed them, and so never ended its transaction.

**Fix.** It ends the transaction, and then fails.

**Test.** `warehouses::a_feed_that_ends_for_want_of_a_table_stores_what_it_has_given`.

**Cost.** None.
