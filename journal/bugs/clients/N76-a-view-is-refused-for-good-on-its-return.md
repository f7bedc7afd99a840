# N76. A view that had been taken was refused for good when its client came back

**How it showed.** A view had the same query twice, with 20 comparisons that no index serves. It was taken. Its client reconnected while the same player held 20 others, was told `query_too_costly`, and lost the whole view.

**Cause.** A player's share counts a feed once. The sum that says whether a view could ever fit counted it twice.
And a refusal to open a view's feeds was passed on as it was, without the care that one to load its rows gets ([Q9](../queries/Q9-one-row-ended-whole-views.md)).

**Fix.** Both sums count a feed once. Any lasting refusal to open feeds now names the query at fault, and is `throttled` for a view that is being resumed. So a client goes on without that query, and asks for it again.
The other lasting refusals of a view are the gateway's, and depend only on its text and the schema.

**Tests.** `unindexed.rs` in the cluster tests.

**Cost.** An older client whose restored view cannot fit its share keeps asking for it, as it does for one with too many rows.
