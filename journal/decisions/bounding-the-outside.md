# Bounding the outside, and accounting for what is undone

## Memory

By its limits, a world could hold a 16 MiB outbox, 200,000 ids of webhooks and 32,768 inboxes of up to 16 KiB, and none of it was in its quota or its nodes' accounts.

| Option | Why or why not |
|---|---|
| Count a request as a row | A message weighs more than the rows that it carries away, so players could not leave a full world, and one stalled receiver could fill a small one. Not built |
| A room of its own beside the quota, as receipts have | It needs another figure in every report, cap and placement. Not built |
| **Count it all as used, and bound each part by the quota** | Caps and placement follow with no more code. The outbox gets a quarter of the quota, and always 256 KiB. New senders and webhooks have the leeway of timers, and then wait |

## Time

One receipt ran up to 64 outcome reducers, and took no turn. `tests/modules/echo` has an outcome that loops a million times and sends two more messages.
Beside that flood, a trivial call took 16.1 ms at the median and 71 at worst. It now takes 5.9 and 24, and the flood runs 60% as many outcomes (one run of 4 s each, three nodes, a busy machine).

An input now stops after 4 ms of metered work, and waits in the scheduler. The two were not timed apart. One input for each outcome was rejected, since each would repeat the receipt.
The scheduler serves whoever has used least, so in a saturated world the outcomes' account would always be last, and a payment might never be heard of. One input in each 100 ms therefore skips the queue.

## Restores

The hash that a restore must come to now covers the outbox, the inboxes, the settings and the ids of webhooks. A last step with a hash of its own would not do, since it could be lost with the others.
With nothing to carry the hash is the tables' own, so old logs replay as they ran.

A rewind saves its steps before the new world exists, so it could not bind the world's messages to itself anew. The world now does that as it opens, after the hash has been checked.

After a rewind or an accepted loss, the log that would list the undone messages may be gone. But each world counts what has passed between it and each peer, so the command compares the counts.
It reads the peers first, so live traffic can only make the figure too low. It cannot find a peer that the world first dealt with in the lost part. Asking every world would wake all that sleep.

## A full receiver

A world far over its quota kept one run of refusals for each sender, and stopped as soon as that had begun. So it refused one message for each repeat of a parcel, while the travellers behind it waited.
It now stops at the second run.
