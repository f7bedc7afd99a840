# B8404. A C++ game's typed join lost all its rows once it had 1,025 partners

**Found by** the outside test of clients at 2f4e801e. **Partly open.**

**How it showed.** The guide's join of avatars with a chunk's locations gave TypeScript 1,100 rows, and C++ none.

**Cause.** C++ wrote every join as `IN (SELECT …)`, which may find 1,024 values.

**Fix.** The bindings now say which columns lead an index. A join is written as `JOIN` if its own column leads one, the partners' is unique, and neither side has a limit or another join. It then means just what the subquery did.
Writing `JOIN` always, as the other clients do, would have broken C++ programs that join without an index, twice, or under a limit.

**Tests.** `a_cpp_join_is_a_subquery_only_where_a_join_would_differ_or_be_refused`.

**Cost.** None.

**Still open.** A join on a partners' column that is not unique is still a subquery, with that limit. As a `JOIN` it repeats rows, which C++'s `fetch` would have to remove.
