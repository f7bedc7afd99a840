# N88. Hundreds of spoilt queries on a slow link took over half a minute to come back

**How it showed.** By reading [N70](N70-several-spoilt-queries.md)'s fix, and then in a test of the Rust client. Of 400 spoilt queries that became possible together, 201 were back after half a minute, with a round trip
of 150 ms. With one of 20 ms all were. [CLIENTS.md](../../../docs/guide/clients.md) promises half a minute. The other two clients asked in the same way. Nothing is lost, and the rest of the view stays live meanwhile. (Restoring it without them also takes a round trip for each.)

**Cause.** A client has one change of view in flight, and asked for one spoilt query in each. So a round took at least a round trip for each of them.

**The first fix.** Once 32 have come back in a row, all three clients ask for as many together as have come back so far. If such a request is refused, no query is blamed, and they go on singly at once.
So 400 that become possible together take 36 round trips.

**Tests.** `hundreds_of_spoilt_queries_are_back_within_half_a_minute_on_a_slow_link` in the Rust client's `views.rs`, and for all three `once_dozens_have_come_back_…` in `conformance/spoilt.rs`.
There, `queries_that_are_asked_for_together_outlast_…` meets such a request with a reconnect, an upgrade, a throttle, a query that is still spoilt and one that the game gives up.

**Cost.** By calculation, at most one request in 33 is wasted, with the load of its queries.

**The second fix.** That did nothing where hundreds stay spoilt. A refusal names only one query, so each of those took a round trip, and 14 of 40 possible ones were back in time.
Once a retry has been refused, all three clients now have one more request out for each 32 queries that wait, up to 12. The pause is counted from when they were sent, so a round trip no longer adds to it.
Each query is asked for as often as the guide always said. Going back to single requests at each success was tried first, and brought back only 309 of 380 when every twentieth stayed spoilt.

Its tests are `so_are_those_that_are_possible_among_hundreds_that_are_not`, whose stand-in for a node now answers every request and not only the last, and `among_dozens_that_stay_spoilt_several_requests_are_out_at_once` for all three clients.

A second reading accepted the replaced test.
