# B712. `SET rating = gold / 1000 * 1000` stored another value than a report showed

**Found by.** The outside test of SQL and its connectors.

**How it showed.** A report gave 1000, and the update stored 1999.

**The cause.** Writes had a second binder for plain arithmetic, which gave constants the column's type.

**The fix.** It is removed. A parameter with no type may still have a fraction in a value for a float, if the formula has no division, since the result is then the same.

**The test.** `an_update_stores_what_a_report_shows`, in `query/tests/stories/constants.rs`. An older test expected `1 / 2` to store a half, and now writes `1 / 2.0`.

**What it cost.** `1 / 2` stores 0 in a float, as in PostgreSQL.
