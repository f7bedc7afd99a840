# B8501. A live join that could match nothing stayed empty after a publish let it match

**Found by** the outside test of queries at 2f4e801e.

**How it showed.** A player watched `item JOIN offer`, and only a tester could see `offer`. A publish made it public. The view was kept and stayed empty, while the query, run once, gave two rows. Widening `level` under `offer.level >= 300` did the same, in a subquery too.

**Cause.** A join whose condition is plainly false is planned without its second table, and a publish was judged by the plan's tables.

**Fix.** It is judged by [all that the text and its rules name](../../decisions/carrying-views-by-their-names.md).

**Cost.** Such a join no longer shares its feed with other queries that can match nothing.

**Tests.** `a_join_that_could_match_nothing_ends_once_it_can_and_others_with_its_plan_do_not`, in `query/tests/stories/origins.rs`, and `query/tests/generated/publishes.rs`.
