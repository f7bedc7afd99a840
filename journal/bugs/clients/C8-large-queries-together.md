# C8. A few large queries that were asked together were never answered

**How it showed.** One query of 5 MB at 8 Mbit/s was answered. Four together were not, after 100 s and 39 connections.

**Cause.** The first answer filled the socket, and the second passed the 4 MiB that may wait behind it, which closed the connection. The client repeated all four on the next node. A large view behind an answer did the same.

**Fix.** What a client has asked for does not count as falling behind. One change of view may wait for the socket, and one query's rows, or several up to 4 MiB. An answer that finds no room is dropped, and its query is run again
when the socket has taken those before it (`crates/gateway/src/queries.rs`). Clients need no change.

**Test.** `large_queries_and_a_large_view_that_are_asked_for_together_are_all_answered` in `conformance/slow_links.rs`. The simulator's small backlogs reach the same path.

**Cost.** Such a query runs twice, or more if its client goes on asking. A connection with a full socket may hold a view and an answer more than it did.
