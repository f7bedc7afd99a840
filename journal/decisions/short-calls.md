# What a call costs on its way to the log

## The problem

At 580,000 transfers a second the primary's replicator was 97% busy, at 1.7 µs a call. A million a second leaves it 1.0. Its floor is a hash and three copies of 60 bytes, or under 0.2 µs, and the scheduler.
In a profile, 19% was `memmove`, 9% allocating and freeing, 8% encoding and decoding, and about 30% the scheduler. Much of the copying was the first touch of a name and arguments that another thread had allocated.

A call was encoded for the gateway's own checksum, for the proposal's, for the link and for the entry. It was measured up to three times, and hashed three times.

## The options

| Option | Verdict |
|---|---|
| Calls are slices of one buffer for each turn of a gateway | Not built. One waiting call would keep the whole buffer, which no account of memory sees |
| Keep the decoded call, and its encoding beside it | Not built. It adds an allocation to the two that were the trouble |
| **A call of up to 70 bytes lies encoded inside its proposal** | Chosen. It has no allocation. A transfer takes about 57 bytes. Anything longer is boxed, and goes as before |

The gateway keeps that proposal for its repeats, so one checksum serves both. The primary still checks it as it logs the call. It also parses the bytes, without keeping anything, since no peer may have it log
what no copy could read.

## Fuller entries

Each entry costs every copy a message, and its first call has had nothing fetched for it. While 5 inputs or more come in each gap of 200 µs, entries are now two gaps apart, unless 64 inputs are waiting.
That adds 0.1 ms to a call on average. A fixed gap of 400 µs was not taken, since it would also charge quiet worlds, and closed loops that already fill their entries.

## Measured

Processor time in µs, on 32 otherwise idle cores, with no guiding profile. Each is one run, and the host's other tenants move such figures by 15%.
Transfers fill their entries, so the first pair shows the short calls alone.

| | Stolen | Primary's replicator | All replicators | All gateways | A second |
|---|---|---|---|---|---|
| 10,240 transfers in flight, before | 2.6% | 1.97 | 3.59 | 2.75 | 478,000 |
| After | 0.2% | 1.69 | 3.12 | 2.08 | 536,000, and 4,092 refused |
| 15,000 players, before | 18% | 6.4 | 13.0 | 90 | |
| After, with fuller entries | 12% | 6.5 | 13.6 | 93 | |

**The fuller entries show no gain there.** Both runs were overloaded, and a late replicator fills its entries by itself. With 7,500 players on 16 shared cores, the two changes together took the primary's from 12.1 to 9.6 µs, in one run each.
A prototype's replicator took 4.6 µs at 400 µs and 20,000 players,
against 7.1 to 8.9 at 200 µs and 15,000. That needs repeating on a quiet machine.

## Writes to clients

A ping now shares the write before it, which spares each player one write a second, or 0.17 an action. The longest write delay is 40 ms and was 36. The prototype's 42 left the watchers' p99 only 2 ms under its limit.
In the runs above, a late gateway's writes were further apart than either delay, so they show nothing of these two. A gateway is 70% in the kernel, at 4.8 writes an action.

## What is left

- `transfer` does not count at 10,240 in flight, since it refuses calls: 4,092, 78,000 and 1,217,000 in three runs, and none in the one run of the old code. In the last, which made 676,000 a second,
  one node's gateway did four fifths of the work. That is the case in [deep pipelines](deep-pipelines.md), of a replica a little slower than a full primary, and a cheaper replicator fills the primary more often.
- The world's thread takes 1.5 to 1.9 µs a transfer on that machine, so it alone keeps the rate under 700,000.
