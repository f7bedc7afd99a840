# C6. TypeScript never loaded a view that took over 2 s to arrive

**How it showed.** A view of 0.7 MB at 2 Mbit/s was not loaded after a minute and 29 connections (also Q8).

**Cause.** A browser's WebSocket shows no part of a message, so a large one was silence. More patience would not do: a view may take a quarter of an hour, and a dead node must be noticed in a second.

**Fix.** A client may ask, in its URL, for large frames in pieces of 4 KiB, and each is a sign of life. TypeScript and C# ask. An older node ignores that, and an older client gets whole frames. TLS records
to clients are as small, since nothing of a record shows until it is whole. In all three clients a frame that stalls is awaited for as long as it had been arriving, up to ten seconds, so a lost packet does not start a long load again.

**Test.** `a_view_that_takes_seconds_to_arrive_is_loaded` in `conformance/slow_links.rs`, with and without TLS, and the one before it. The Rust client's `failover.rs` has the stall.

**Cost.** An addition to the protocol, and 5 bytes in 4 KiB. Over TLS a large answer takes four times as many records and writes. A node that dies in the middle of a long frame is noticed up to ten seconds later.
A TypeScript client of an earlier release still has the bug, until its bindings are generated again.
