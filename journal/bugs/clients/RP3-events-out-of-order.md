# RP3. Events of different queries came out of order, and some came twice

**Found by** trying other systems' bug reports on f116f0ee.

**How it showed.** A player watched two chunks, with a query for each. One transaction emitted an event in the second chunk, and the next in the first. The stream's one callback heard 91 to 99 of 100 such pairs reversed. An event that two queries matched came twice.

**Cause.** An update had a section for each query, and an event carried nothing to order it by. That was so in a batch, a resume, a move between lanes, and the merging of a slow reader's updates.

**Fix.** From minor version 3, the gateway merges a watcher's events into the order of their transactions, and sends each once. [The decision](../../decisions/events-in-order.md) has the options.

**Tests.** `conformance::views::events_come_once_and_in_the_order_of_their_transactions_whichever_queries_match_them`, for all three clients, was seen to fail on f116f0ee's nodes. The simulator checks order and count in every update, and has the planted bug `events-go-query-by-query`.
