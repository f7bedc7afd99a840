# Where views are matched

This decision has been [reversed](view-actors.md).

## The problem

The design said to do all of the fan-out off the transaction thread. But a live join has to look up
the other table at exactly the position of the change, and a reply may not leave before the caller's
view has reached it. So matching needs the state after *every* batch, hundreds of times a second.

## Options

1. **Freeze a view after each batch** and match on another thread. Freezing is nearly free, but the
   next write to each node then has to copy it.
2. **Keep a second copy of the joined tables** on the matching thread. It doubles their memory, and the
   work of writing them.
3. **Match on the world's thread**, against the live tables, and send the gateways encoded bytes.

## Numbers

On a busy 32-core machine ([store.md](store.md), [live-queries.md](live-queries.md)):

| | For each row written |
|---|---|
| Matching and encoding, with 45,000 feeds open | 0.7 to 0.9 µs |
| A fresh frozen view every 150 writes, hot rows | about 0.3 µs more |
| The same, cold rows of a large table | 4 to 5 µs more |

We chose the third before we had these figures, guessing that copying would cost 3 to 5 µs a write.
That is right only for cold rows. For hot ones, the first option would take about 0.5 µs a write off
the world's thread, in return for one more hand-over between threads on every reply.

## Decision

Match on the world's thread. What grows with the number of *watchers*, which is copying bytes and
writing to sockets, is all on the gateways' threads. A read that is too large for the world's thread
starts again on a frozen view (`executor/reader.rs`).
