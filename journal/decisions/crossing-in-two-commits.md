# A crossing in two commits

## The problem

`./x bench crossing` must do 2,000 crossings a second with a p99 of 30 ms. On a busy machine it had 39 ms, and 56 while nodes were batching.
A crossing took 2.9 times as long as a reply, because [it took three commits](outbox.md): the send, then the binding and the attestations, and then the arrival.

## The roofline

The sender must commit, and then the receiver. That is twice a reply, which takes 4.8 ms at the median with flushes of 2 ms: 9.6 ms.

## Removing the middle commit

It did two jobs, so neither change can gain anything without the other, and they were timed only together.

**Attestations count as they arrive.** A replica attests only what is committed, so its word is as true on the wire as in the log. The primary compares it with its own hashes, and lets the messages go.
Verdicts on a wrong copy, receipts and HTTP calls still wait for the log, since no player is waiting on those for a few milliseconds.

**Binding** must be logged before a message leaves, or a refusal is not certain.

| Option | Why or why not |
|---|---|
| A `Bind` for each recent receiver at the end of every entry | The primary cannot know which inputs will send. Seven receivers would add seven inputs to each entry. Not built |
| A lasting route from a name to a history | A message sent a day after its receiver was deleted would be unknown, and not refused. Not built |
| **A route that lasts 500 ms, renewed while messages come less than 250 ms apart** | At most four inputs a second for each busy channel. A channel that is seldom used keeps three commits and its certain refusals |

Parcels and receipts also now get a short turn, and not a review of the whole copy.

## Batching

A paced shard adds up to a millisecond at each hop, and a crossing has twice the hops of a call. We had blamed the watchers' wait of 16 ms. That was a wrong guess: a client that has been quiet for 80 ms does not wait.
Never batching while messages are under way would cost a large fleet eight cores in nineteen ([shards](shards.md)). So a world that passes 20 messages a second counts as a quarter of a world, and a node batches for 32 such.

## Figures

One run each of `crossing --seconds 8 --seed 1`, without LTO, on 16 cores of a busy machine. Tails there vary by a third, so read the ratio.

| | Crossing p50 | p99 | Reply p50 | Ratio | Cores |
|---|---|---|---|---|---|
| Three commits | 18.9 ms | 33.4 | 6.3 | 3.0 | 5.3 |
| Two commits and short turns | 15.1; 16.2 | 27.5; 35.4 | 7.1; 7.7 | 2.1 | 4.4; 4.6 |
| The same, with no batching | 13.0 | 22.5 | 6.3 | 2.1 | 4.9 |

Three alternating runs of `crossing --seconds 12`, without LTO, on a quiet 32-core EPYC. Each did 2,000 a second, and lost and doubled nothing. The host stole at most 0.21%.

| | Crossing p50 | p99 | Reply p50 | Cores |
|---|---|---|---|---|
| Before | 15.0, 13.7, 14.3 | 21.4, 17.7, 18.5 | 5.2, 4.7, 5.0 | 6.6, 6.0, 6.6 |
| After | 9.5, 9.7, 9.8 | 13.4, 13.9, 13.8 | 4.7, 4.8, 4.9 | 6.0, 6.1, 6.3 |

So the old design already met the target on a quiet machine, and the miss had been the busy machine's. The new one is at the roofline.

## What a second reading found

**The simulator did not check messages as they left.** It now compares each parcel with the committed log, and requires that another node has come as far with the right hashes.
It does not see a parcel that travels in parts. `sender_goes_astray` has a primary ship a crate to the wrong world: in calm, with a replica down, and as its voters change. No wrong message left.

| Planted bug | Seeds of 10 that catch it |
|---|---|
| Any attestation counts, whatever its hashes | 10 |
| The primary's own word is enough | 7 |
| A route outlives its world | 10 |

**The last was real.** A route was closed only once a message had been given up, so one that was sent after the deletion had been confirmed ended as unknown, and its items were not given back.
The primary now logs `CloseRoute` as soon as its directory lacks the world, ahead of the calls that wait. Logging `Gone` early would not do: it would overtake a receipt that waits for its turn.
A message that is sent while the deletion is under way still ends as unknown, as it did without routes.

**A rebuilt state could inherit the old one's witnesses,** since they were kept as a number. They now lapse with the state. This was found by reading, and has only a unit test.

**Left as it is:** a parcel acknowledges outcomes by the primary's latest state. One that had wrongly settled too many would have the receiver forget those, and they would end as unknown, though never wrongly.
Going by the agreed state would make every 32 runs of refusals wait for a round.
