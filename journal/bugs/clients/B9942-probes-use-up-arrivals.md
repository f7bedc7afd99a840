# B9942. A matchmaker's probes used up its address's arrivals

**Found by** the outside check of the new search, before it was released. The fix of [B8903](B8903-match-waits-for-a-dead-node.md) caused it.

**How it showed.** At 200 matches a second from a public address, about 2,000 of 5,000 were `throttled`.

**Cause.** A request for `/v1/alive` counts as an arrival, and one with a good token does not.

**Fix.** The probe asks for `/`, which no release counts. None of 5,000 then failed.

**Tests.** `no_client_asks_a_silent_node_for_a_match`.

**Cost.** The probe does not pass through a gateway, so it does not show that one has hung.
