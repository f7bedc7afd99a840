# KN-38. A subquery that finds over 1,024 values is refused

**Open.**

**Found by** [two games that were written naively](../../decisions/kept-sets-and-lists.md) against the SDK.

**How it shows.** Under `cell IN (SELECT cell FROM explored WHERE player = :caller)`, a player who has explored 1,025 cells loses that query, with `query_too_costly`. The guide states the limit. No answer is wrong, and the rest of the view goes on.

**Cause.** A live query resolves its whole set again at each change to it, and the limit bounds that work.

**What was tried.** Keeping the set between changes removes the limit. That was built and measured, and is [kept as a patch](../../decisions/unlanded-work.md), since it is a redesign for speed.
The same work found that raising the limit alone is no cure: past 1,024 values the planner drops an index's second column, and past 2,048 it may read the whole table. Nothing more was tried in the round of fixes.

**Test.** `a_subquery_may_find_thousands_of_values` in `query/tests/stories/derived.rs`, which is expected to fail.
