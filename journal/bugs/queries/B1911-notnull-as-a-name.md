# B1911. `SELECT banned NOTNULL` gave the column itself

**Found by.** The outside test of clients and connectors.

**How it showed.** It gave false for `FALSE`.

**The cause.** PostgreSQL's postfix operator passed for an alias.

**The fix.** `ISNULL` and `NOTNULL` are refused there.

**The test.** `whatever_would_change_the_meaning_of_answers_is_honoured_or_refused`, in `cluster/psql.rs`.

**What it cost.** None.
