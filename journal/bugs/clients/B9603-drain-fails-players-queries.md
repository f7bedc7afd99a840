# B9603. A drain, or a read copy's removal, fails players' one-off queries with "ask http://…"

**Open.** Found by the recorded check of clients at 2f4e801e.

**How it showed.** Four clients each made a call and a one-off query every 20 ms, while their node was drained three times. Every call committed, and each client moved to another node.
But each was refused one or two queries, with `unavailable` and the message "ask http://127.0.0.1:10727". Removing the read copy that they played on did the same. With neither, no query of 3,400 failed.
A game that awaits `fetch` or `query` gets an exception from planned maintenance. The storms showed it with a node of f116f0ee too.

**The promise.** VIEW-17: "One-off queries on a connection are answered". FLT-1 says that a drain fails no call. This is [B4702](../fleet/B4702-drain-fails-requests.md) for players' sockets, which neither of its fixes would reach.

**Cause.** Read. A query that is waiting for its sync takes `step_towards_world` again, and finds the copy gone. `act_on` (`crates/api/src/lib.rs`) turns the redirect into an error for any requester but HTTP, and the clients give every error in `Rows` to the game.
The gateway's `on_query` knows better: it closes the socket instead of refusing, since "another node will answer it". That covers only queries that come after the copy has begun to refuse.
In the storms, queries that were waiting as a copy was cut off failed in the same way, with "this node cannot reach its peers" or "this copy knows of no primary".

**A fix to try.** When a socket's query ends because this copy cannot serve, close the socket and send no `Rows`. The client then repeats the query elsewhere.

**Script.** `tests/known-bugs/record-6/drain_fails_queries.py`, and the same with `copy`.
