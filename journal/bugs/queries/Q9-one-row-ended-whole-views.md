# Q9. One player's row ended every watcher's whole view for good

**How it showed.** A guest offered an item at the highest price, and those who watched `SUM(price)` lost all their queries, even after the offer had gone. So did a party's members when a 1,025th joined.

**The cause.** They were closed with `throttled`, but the reload was refused with a final code, after which a client empties its view.

**The fix.** A load fails only for what is in the rows, so a view that may be being restored is refused with `throttled` (`views/src/refusals.rs`), and every client asks again. After an upgrade or in a new session a
client names no position, so the gateway goes by whether it may have had a view before.

The node also names the query at fault, with `Spoilt`, to a client that gives `?minor=1`. If the budget ran out, that is the query which had most of it. The three clients restore the rest of the view, tell the game
that the query is lost, and ask for it alone every 2 to 30 seconds.

**The tests.** The last three of `tenants/watching.rs`, `conformance/spoilt.rs`, and `a_view_that_has_grown_too_large_is_not_lost_…` in `older_clients.rs`.

**What it cost.** A new message, and a new event in each client. A first view with a spoilt sum or subquery gets `throttled` where it got `bad_query` or `query_too_costly`, with the same message. So does an older client's that is too
large, once it has reconnected. Watchers are still disconnected once when the query is spoilt, and wait up to five seconds for each query that is left out.

**What is left, and has no fix.** An older client takes a view wholly or not at all, and ends at a message that it does not know. A node could only pass the spoilt query off as empty, which is a wrong answer. So that client's view waits.

**Closed.** What was left concerned only clients that give no minor version. They are now [served, or told to update](../../decisions/clients-without-a-minor-version.md).
