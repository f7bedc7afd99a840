# B9943. Matches' probes fed an overload

**Found by** the outside check of the new search, before it was released. The fix of [B8903](B8903-match-waits-for-a-dead-node.md) caused it.

**How it showed.** At 200 matches a second, one stall of 3 s took a matchmaker from 640 connections to 3,300, and its p99 from 3 s to 10.

**Cause.** Each match searched alone. Once answers took 400 ms, each probed every node, and then closed the connections that had lost.

**Fix.** In each client, the matches that are being made share one probe of a node. In one run, beside 2f4e801e's client, that made 1,022 connections against 635, with a p99 of 4.4 s against 3.8.
Skipping the probe for a node that has just answered was not built: every match in that time would wait 7 s if the node had died.

**Tests.** `matches that are made during a stall share one probe of each node`. Rust and C# have no test of the sharing.

**Cost.** The figures above. After a stall, the waiting matches all go to the node that answers first.
