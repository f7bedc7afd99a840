# B1910. After `SET TIME ZONE`, a `timestamptz` was still read in UTC

**Found by.** The outside test of clients and connectors.

**How it showed.** In Tokyo, a `DELETE` took nine hours more than in PostgreSQL.

**The cause.** The setting was listed as harmless before there were casts of times.

**The fix.** Outside UTC, a cast that would depend on the zone is refused. The setting itself cannot be, since JDBC sends it unasked.

**The test.** `a_cast_that_would_follow_the_sessions_time_zone_is_refused`, in `cluster/prepared.rs`.

**What it cost.** Such a session's statements are tokenized once more.
