# Events in the order of their transactions

## The problem

Callbacks are by stream, but order was promised only within a query ([RP3](../bugs/clients/RP3-events-out-of-order.md)). A game that watches nine chunks with nine queries, as the guide advises, could hear a death before the blow.

## Options

These were compared by reading, and only the last was built.

| Option | Why not |
|---|---|
| Send a number with each event, and let the client sort | The logic is written three times, and by everyone who writes a client. Every event grows by some bytes. The node needs a second encoding all the same, since older clients reject a longer event |
| One feed for all of a watcher's events | No two watchers would share a feed, and sharing is what makes fan-out cheap |
| Sort when an outbox is written | Each outbox would keep its events apart until then, with their own accounting of shared memory |
| **Merge in the gateway, as each batch is handed out** | |

A delta could always have several sections for one query, applied in order. So the merged form needs no new message, and the three clients changed by one digit in their URLs. Only the promise that an event comes under *every* query that matches is withdrawn, which is why it takes a minor version.

## The stamp

A feed finds its events in four ways: a batch, a derived query's replay of a batch, a resume, and a backlog that is appended while a view loads. The first design passed each event's time beside it. That needed a new argument on all four paths, and the derived path numbers its events within a filtered copy of the batch, so its numbers did not agree with the plain path's.

So the stamp travels inside the event. The change log writes 12 bytes after the last column: where the entry ended, and how many events came before in it. Filters read columns from the front and never see it. The history and all four paths carry it without knowing. The gateway removes it once for each feed, and not for each watcher.

## Costs

All are reasoned, and none was measured.

- An event takes 12 more bytes in the history, and none on the wire. Interleaved events take two bytes for each change of query.
- A batch's deliveries of events are sorted by watcher. A watcher with one feed of events is then one copy, as before. Rows pay one test of a byte for each feed.
- A run of events is found by a binary search, so a small feed beside a large one costs only its own length. A long run is still shared between watchers, and not copied.
- A view whose queries repeat one another makes the gateway step through each repeat. Past an outbox's 16 MiB, such a watcher is closed as too slow, as it was when the repeats were sent.
