# The world's time in updates

## The problem

A studio's trial had to keep a clock row, rewritten at each tick and watched by everyone, to draw other players smoothly. Updates had a position and no time. `Probed` had the node's calendar, which no client read, and which is not the world's time: that never goes back, and may be ahead of every calendar.

## What each update costs

| Option | Bytes in a plain frame | In a compressed one | Who pays |
|---|---|---|---|
| Microseconds since 1970 | 9 | 11 | Everyone |
| A step in microseconds, as minor 3 first specified | 4 | 6 | Everyone |
| A step in milliseconds | 2, or 3 after 127 ms | 4 or 5 | Everyone |
| **The same, for a client that asks** | 2 or 3 | 4 or 5 | Only that client |
| The step inside the compressed format's `Update` item | 2 or 3 | 1 or 2 | Not built |

These are counted from the formats. At 30 updates a second, four bytes are 3% of what a player of `busy-world` is sent, and a launch night is short of network before anything else. An economy or a chat has no use for them. So a client asks, with `Timestamps`. A frame is 16 ms, so a millisecond is fine enough, and steps are taken between whole milliseconds, so that rounding does not add up.

Folding the step into the compressed format would save three more bytes for those who ask, and change three decompressors. It is the next thing to do if games turn out to ask by default.

## Which time

An update merges all that has changed since the last write, up to 40 ms on a busy node. It could be stamped with the world's time at the write, which needs nothing in the outbox. But a tick's rows would then seem to come 0 to 40 ms apart from the tick, and an interpolator would show that as jitter. So the outbox keeps the time of the last run of transactions that changed this view. That is one store beside the one that notes the cadence.

`Probed` now gives the last time that the gateway heard from the executor, plus its steady clock since. A welcome comes of an entry, so that is never older than the connection.

## The estimate

Every sample is late by a delay that is never negative, so the least late one is the best, and an average is wrong by the average queue.

| Option | Why not |
|---|---|
| The best sample of the last few seconds | It steps back when that sample leaves the window, and others would jerk |
| An average with outliers dropped, as in NTP's simpler kin | It follows queues, and needs probes of its own |
| **The best sample, running 0.5% slow** | It is two numbers, and never steps back. A route that becomes 50 ms slower takes 10 s to follow |

The render time leaves out the round trip, since it is measured against when updates arrive, and so is not moved by a new measurement. `now` adds half of the round trip. With timestamps off it has only the pings that the client sends anyway, and is up to 0.5% of their interval behind.

## The interpolator

It keeps 32 values, and never extrapolates. A world sends nothing for a thing that stands still, so the value before a first step may be minutes old, and plain interpolation would jump nearly all the way at once. So it is told the longest that a step takes.
