# C9. A view that could not be restored hung every call, and could not be emptied

**How it showed.** A client moved to a node that had no room for its live queries. After 65 s a call with a time-out of 2 s had no outcome, although it had committed, and `setView([])` had not returned (also K14).

**Cause.** The restoration was repeated on that node for ever. Changes of view and replies waited behind it, and a reply that was held had lost its deadline.

**Fix.** Every wait has an end, in all three clients.

- A call keeps its deadline until the game has its outcome. If that passes while the reply is held, the call is unknown, since "committed" promises that the cache shows it.
- After two seconds of refusals, the client asks for the view that the next change would make. The answer settles that change either way.
- After three seconds on one node it tries another, if it knows of one. Each later node gets as long as all before it had, since one row may spoil the view of thousands on every node.
- After ten, a view that holds a reply back is set aside: the cache is emptied, the game is told the node's reason, and replies wait no more. The client goes on asking, so the view comes back by itself, as [Q9](../queries/Q9-one-row-ended-whole-views.md) needs.
  A view that holds up nothing keeps its rows meanwhile. An outage between two refusals counts as three seconds at most.

**Open.** That last rule breaks RUN-12, by which a committed call's effects are in the cache. Holding the reply would keep the promise, but a call with no time-out would then wait until a node has room.

**Test.** Four stories in `conformance/waiting.rs`, from `a_time_out_holds_while_a_reply_waits_for_the_view` on, and the last two in the Rust client's `views.rs`.

**Cost.** A game that makes calls through ten seconds of refusals sees no rows until the view is back. A view that is changed while it is refused is loaded again, and misses events.
