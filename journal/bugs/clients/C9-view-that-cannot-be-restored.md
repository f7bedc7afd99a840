# C9. A view that could not be restored hung every call, and could not be emptied

**How it showed.** A client moved to a node that had no room for its live queries. After 65 s a call with a time-out of 2 s had no outcome, although it had committed, and `setView([])` had not returned (also K14).

**Cause.** The restoration was repeated on that node for ever. Changes of view and replies waited behind it, and a reply that was held had lost its deadline.

**Fix.** Every wait has an end, in all three clients.

- A call keeps its deadline until the game has its outcome. If that passes while the reply is held, the call is unknown, since "committed" promises that the cache shows it.
- After two seconds of refusals, the client asks for the view that the next change would make. The answer settles that change either way.
- After three seconds on one node it tries another, if it knows of one. Each later node gets as long as all before it had, since one row may spoil the view of thousands on every node.
- After ten, a view that holds a reply back is set aside: the cache is emptied, and the game is told the node's reason. The client goes on asking, so the view comes back by itself, as [Q9](../queries/Q9-one-row-ended-whole-views.md) needs.
  A view that holds up nothing keeps its rows meanwhile. An outage between two refusals counts as three seconds at most.

**A wrong answer in the first fix.** Replies did not wait for a view that was set aside, so a call was reported as committed beside an empty cache, against RUN-12. A second reading of the promises found it.
They now wait until the view is back, in all three clients. A game gets them sooner by watching less, and a call with a time-out ends as unknown.

Keeping the rows as well was weighed, since emptying them no longer frees any reply. But that is how a game learns that it should watch less, and the manual has promised it. Without it, a view that never fits would hang every call in silence, as at first.
A view that is lost for good, as when its table is dropped or the client closes, has no queries left. Its replies are given out, since they have nothing to wait for.

**Test.** Five stories in `conformance/waiting.rs`, from `a_time_out_holds_while_a_reply_waits_for_the_view` on, and two in the Rust client's `views.rs`.
`a_reply_waits_until_a_node_has_room_…` and `a_game_that_is_told_of_no_room_…` were seen to fail before replies waited. They replace a story that asserted the wrong answer.

**Cost.** A game that makes calls through ten seconds of refusals sees no rows until the view is back, and a call with no time-out has no outcome until then, although it has run. That is reasoned, and not measured.
A view that is changed while it is refused is loaded again, and misses events.
