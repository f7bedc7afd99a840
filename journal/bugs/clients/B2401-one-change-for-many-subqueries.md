# B2401. A large change was still copied for each player who named its rows by a subquery

**Found by** the outside test of [B1004](B1004-one-change-for-many-watchers.md)'s fix.

**How it showed.** 1,000 players each watched "my guild's items". One change of 3 MB took a node of 2,000 MB to 2,916 MB, and closed 827 of them.

**Cause.** That fix kept one copy for each feed, and relied on the ceiling of a batch to bound their sum. But feeds that are derived from one plain feed point at the same bytes, which the ceiling counts once.

**Fix.** A gateway keeps one copy for each run of bytes in the batch.

**Test.** `tenants::memory::so_it_is_if_each_watcher_names_those_rows_by_a_subquery_of_its_own`.
