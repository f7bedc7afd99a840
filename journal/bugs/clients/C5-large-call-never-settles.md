# C5. A call that took over 0.4 s to send never settled, and nor did any later one

**How it showed.** With 200 kB of arguments at 1 Mbit/s, TypeScript and C# reconnected 280 times in a minute and settled nothing. Rust did the same with 500 kB at 500 kbit/s.

**Cause.** The client's `Ping` waited behind its own frame, and the node said nothing while that arrived, so it seemed silent. Patience then doubled, but the quick pong at the start of the next link halved it again.

**Fix.** A link on which bytes move is alive. While part of a frame arrives, the gateway sends `Pong` unasked every 40 ms, which serves clients of earlier releases too. Bytes of a TLS record that is not yet whole count.
And no client halves its patience while a repeated call, its view or a query is unanswered, so it also gets through a link that stalls, or a node of an earlier release.

**Test.** `the_largest_call_gets_through_the_slowest_link` in `conformance/slow_links.rs`: 520 kB at 500 kbit/s, in all three clients, with and without TLS. The one after it has the unasked pong, and the Rust client's `failover.rs` the patience.

**Cost.** 75 bytes a second to a client while it sends a large frame.
