# N88. Hundreds of spoilt queries on a slow link take over half a minute to come back

**How it showed.** By reading [N70](N70-several-spoilt-queries.md)'s fix, and then in a test of the Rust client. Of 400 spoilt queries that became possible together, 201 were back after half a minute, with a round trip
of 150 ms. With one of 20 ms all were. [CLIENTS.md](../../../docs/guide/clients.md) promises half a minute. The other two clients asked in the same way. Nothing is lost, and the rest of the view stays live meanwhile. (Restoring it without them also takes a round trip for each.)

**Cause.** A client has one change of view in flight, and asked for one spoilt query in each. So a round took at least a round trip for each of them.

**Fixed in part.** Once 32 have come back in a row, all three clients ask for as many together as have come back so far. If such a request is refused, no query is blamed, and they go on singly at once.
So 400 that become possible together take 36 round trips.

**Tests.** `hundreds_of_spoilt_queries_are_back_within_half_a_minute_on_a_slow_link` in the Rust client's `views.rs`, and for all three `once_dozens_have_come_back_…` in `conformance/spoilt.rs`.
There, `queries_that_are_asked_for_together_outlast_…` meets such a request with a reconnect, an upgrade, a throttle, a query that is still spoilt and one that the game gives up.

**Cost.** By calculation, at most one request in 33 is wasted, with the load of its queries.

**Still open.** That fix does nothing where hundreds stay spoilt. A refusal names only one query, so each of those still takes a round trip, and one that is possible waits behind them.
The expected failure is `so_are_those_that_are_possible_among_hundreds_that_are_not`. It needs several retries in flight (a node takes 16) in all three clients, which was not tried.
