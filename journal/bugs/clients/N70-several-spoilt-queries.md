# N70. Several spoilt queries took half a minute each to come back

**How it showed.** A query that the rows do not allow for is promised to come back within half a minute of its being possible ([Q9](../queries/Q9-one-row-ended-whole-views.md)). With eight in one view it took up to four minutes, in all three clients.

**Cause.** The queries were asked for in turn, with the whole pause between one and the next, even after one had come back.

**Fix.** They share the pause, and when one comes back the next is asked for at once.

**Tests.** `each_of_several_spoilt_queries_is_back_…` in the Rust client's `views.rs`, and for all three `many_spoilt_queries_are_asked_for_…` in `conformance/spoilt.rs`.

**Cost.** A node is asked for each spoilt query as often as it was for one alone. Those loads count against the player's allowance like any others.
