# Q1. One frame from a guest killed a node

**How it showed.** A `Subscribe` of 1 MB, whose queries each nested eight subqueries under `BETWEEN`, took a node to gigabytes.

**The cause.** The limits counted a query's text. But the subject of `BETWEEN` is bound twice, so eight levels became 256 copies. A rule, which is bound at each
mention of its table, was not counted at all, and nothing bounded a whole view.

**The fix.** The subject counts twice. And binding counts the memory that it is about to take (`Scope::spend`), rules included: 8 MiB for a query, and 24 MiB for a
connection's view. The bound is on the view and not on a change, so a view that was built in steps can always be asked for again at once. A gateway's large one-off
plans share 64 MiB (`errand/room.rs`). A published rule that passes the bound still loads, and its table's queries are refused.

**The test.** `a_view_is_bounded_by_the_size_of_its_plans_and_a_full_ordinary_one_fits` in `tenants/guests.rs`, and the last two stories in the query crate's `prying.rs`.

**What it cost.** A view of over about 120,000 constants is refused. 1,024 queries of 100 each still fit.
