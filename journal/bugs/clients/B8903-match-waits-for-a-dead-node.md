# B8903. Making a match took 7 s for each dead node that the client happened to ask

**Found by** the outside test of the launch night at 2f4e801e.

**How it showed.** With one machine of three dead, a quarter to a third of 200 matches took 7 s. Beside a lost zone, the Rust client's p99 was 12 to 25 s.

**Cause.** Nodes were asked one at a time, under the whole request's time-out. A round that had met a dead node was also never repeated.

**Fix.** Each client probes one node after another, 400 ms apart, and asks the first that answers. Rounds are repeated for ten seconds, and do not wait for silent nodes. The [decision](../../decisions/silent-nodes.md) says why it is not the request that is sent twice.
The slowest of the same matches that were asked for after the death took 0.6 s. The probes' first form caused [B9941](B9941-match-on-an-isolated-page.md), [B9942](B9942-probes-use-up-arrivals.md) and [B9943](B9943-probes-feed-an-overload.md).

**Test.** `no_client_asks_a_silent_node_for_a_match`, for Rust, TypeScript and C#.

**Cost.** One more round trip for a client that has several URLs.

**The remainder,** fixed later. A request that was already at a node when its machine died still waited out its 7 s.
A request that outlasts a head start now has its node probed. If that probe is unanswered after another head start, the search goes on, and the request stays open beside it. So the wait is about 0.8 s, by count.
The search goes on only once for each match, or a stall of the whole fleet would have each match asked of every node. The test is `no_client_waits_out_a_request_whose_node_has_died`, for all three clients.

**What is left.** If the second node's machine also dies during its request, that waits out its 7 s. A client with one URL has no other node to ask.
