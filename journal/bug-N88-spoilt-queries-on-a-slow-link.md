# N88. Hundreds of spoilt queries on a slow link take over half a minute to come back

**How it showed.** By reading [N70](bug-N70-several-spoilt-queries.md)'s fix, and then in a test of the Rust client. Of 400 spoilt queries that became possible together, 201 were back after half a minute, with a round trip
of 150 ms. With one of 20 ms all were. [CLIENTS.md](../docs/CLIENTS.md) promises half a minute. The other two clients ask in the same way, and were not tested. Nothing is lost, and the rest of the view stays live.

**Cause.** A client has one change of view in flight, and asks for one spoilt query in each. So a round takes at least a round trip for each of them.

**Still open.** No fix was built. The expected failure is `hundreds_of_spoilt_queries_are_back_within_half_a_minute_on_a_slow_link`, in the Rust client's `views.rs`.

**A fix to try.** Asking for all at once would do when all are possible. But a refusal names only one query, so where hundreds are still spoilt, the one that is not would wait as long as now.
That needs several retries in flight (a node takes 16), in all three clients.
