# Where an action's time goes in a fleet

## The problem

Half a fleet (`fleet --worlds 200 --players 500`) took 11 cores, or 670 µs an action, against a target of 5.5 cores. The whole fleet took 21, missed calls, and had never been profiled.
**Both targets are still missed.** This is the account, and what was tried.

## The account

It was taken on a 32-core EPYC virtual machine that was also compiling, without LTO. Every run had seed 1 and `REPRISE_REPAIR_GRACE_MS=1500` unless it says otherwise.
`fleet-switches.patch` has the live switches, the sampling allocator, the losing designs and the scripts.

At `b8212b8a` the nodes took 10.0 cores for 16,400 actions a second, which is 610 µs each:

| Threads | µs | Times scheduled, for each action |
|---|---|---|
| Replicators' shards | 232 | 1.1 |
| Gateways' shards | 214 | 1.9 |
| The pool, where replicas replay | 77 | 0.3 |
| Logs | 68 | 1.0 |
| Jobs, watchdogs and the rest | 20 | 0.3 |

With fuller shards and one pass for each flush, an action made 9 sends, 3.2 reads, 1.2 polls, 1 `futex`, 3.2 readings of a thread's clock, 0.6 sleeps and 0.3 flushes. Unwound stacks of such a run divide its 610 µs so.
The floor is an earlier estimate, for warm caches and the whole fleet's batches.

| | µs | Floor | It grows with |
|---|---|---|---|
| Reducers and timers on three copies, with stacks that could not be unwound | 172 | 65 | Rows written, of which the weather has three quarters |
| Writes to clients. Of this, 39 is loopback delivering to the generator and waking it | 90 | 52, with the peers' | Watchers |
| The replicator: about eight turns of a copy for each entry | 88 | 14 | Entries |
| The log's system calls | 63 | 11, with its books | Flushes |
| Views | 50 | 14 | Changes and entries |
| The gateway | 32 | 11 | Calls and watchers |
| History for resuming | 28 | In views' | Bytes changed |
| The log's books | 27 | | Entries |
| Peers' sockets | 26 | | Passes |
| Waits and the watchdog | 18 | 3 | Passes |
| Audits | 16 | 0 | Rows |

**No item is large, since all of them wait for memory.** Adding one entry to the log's `BTreeMap` takes 3 µs, and finding a row 0.85. A node goes round 40 copies, so each is cold at its turn.
Chasing pointers through 512 MB takes 396 ns a step here with small pages, and 209 with huge ones. Through 8 MB it takes 98 and 18. At 400 ns, the 430 µs outside the kernel would be about a thousand misses.
So the floor needs fewer cache lines touched in every part, and no arrangement of threads reaches it.

## What each change gains

Five fleets of 4 nodes, 68 worlds and `--players 170` ran side by side on that machine, once, so that they had the same noise. Their latencies say little.

| Each row adds to the one before | Cores | GB |
|---|---|---|
| Before | 3.19 | 3.28 |
| [A smaller history](fleet-memory.md), cheaper books and padding in the log, attestations that wait for company, one thread for replay | 3.02 | 1.99 |
| Shards split at 90%, passes have more time, and small mirrors last 8 s | 2.73 | 2.01 |
| A pass each 2 ms, not 1 | 2.60 | 2.02 |
| Huge pages where the heap is dense | 2.54 | 2.40 |

The changes within a row were not told apart. Shards now split at 80%, and make a pass each 1.5 ms.
Two runs of `busy-world --players 3000 --gb 0.1`, each beside the old code, took 3.75 and 3.69 cores against 3.85 and 3.86, and 10.2 and 11.3 µs of the thread against 10.3 and 10.5.

## On a machine that ran nothing else

One run each, of the patch's code, built by `./x build`. No answer was wrong. The rows with small pages have the settings that shipped, except for [a shorter history](fleet-memory.md#the-eighth-was-withdrawn).

| | Stolen, % | Cores | GB | Reply p50; p99; the worst world's | Watchers' p99 | Misses; in the repair | Gap, ms | Repair's p99 |
|---|---|---|---|---|---|---|---|---|
| Half, small pages (a grace of 30 s) | 0.03 | 8.9 | 5.8 | 8.1; 12.2; 21.2 | 27.7 | 0; 0 | 325 | 35 |
| Half, dense heap | 1.88 | 9.3 | 6.7 | 8.5; 13.5; 14.9 | 28.7 | 0; 0 | 296 | 59 |
| Whole, small pages | 0.08 | 19.8 | 11.6 | 16.0; 40; 51 | 60 | 0; 0 | 2,146 | 442 |
| Whole, dense heap, under `perf` | 0.04 | 18.2 | 13.4 | 14.3; 57; 68 | 78 | 0; 0 | 1,001 | 221 |
| Half, flipping switches | 8.87 | 12.0 | 7.0 | 12.0; 38; 48 | 56 | 0; 0 | 386 | 56 |
| Whole, dense heap, flipping switches | 7.93 | 18.7 | 15.6 | 33.7; over 1% missed | | 16,156; 46,110 | Over 5,000 | |

The stolen time voids the comparison of switches. Its cheapest phase with small pages, 9.2 cores between 10.8 and 11.8, had each shard pinned to a core, which is worth trying again.
One pass for each flush was never clearly cheaper than a timer of 2 ms, and was dropped. So was the dense heap, whose gain is unproven: it costs a sixth more memory, and 3 cores for 8 s as it begins.

**A repair hurts twice.** For each 300 ms after the loss, the whole fleet's p99 was 322, 64, 34, 36, 38, 31, 30, 43, 579, 1,703, 1,535 and 1,195 ms. The first is the election.
The second comes as the new copies are made, on a machine that is already full. We had guessed that the election was all of it. That stretch was not profiled, and no remedy was tried.

**An idle copy's time is not measured well.** `b8212b8a` gave 0.021% of a core here, and the patch 0.12% with time stolen, where earlier runs had 0.023 to 0.09. It is the difference of two readings of about 70%, over 150 copies.
Nine tenths of an idle fleet's time was on the replicators' threads, which each peer's ping woke. Nodes now ping at the same moments. Twelve woke under 3,000 times a second, where on the busy machine they had 6,200.

## What was not built

| Design | Why not |
|---|---|
| A replicator in each shard | It saves no time, and would divide each peer's batch. The replicator is a fifth of a node's time, so it caps a node near 5 or 6 cores of small worlds. A node of more cores still needs it |
| Sending the third copy its entries in batches | About 6% by the account, for a longer time in which two disks hold the only copies |
| Auditing standby replicas seldom | About 2%, for a later finding of flipped bits |
| Sending players to the primary as they connect | It saves each a reconnection, and nothing in a steady fleet |

The simulator now rests its replicators and gateways by the server's own `Pass`. Splitting, merging and handing over a shard still have only tests on real threads.
A shard used to stop resting while any executor had a core. Now only a shard that has one does. That case was not measured.

## Wrong guesses

- That some one thing was dear. The largest function, a tree's search, is 4%.
- That switches flipped in one run on a busy machine would show gains of a few percent. Phases that were alike differed by a tenth, and a fleet that is given less of the machine batches more, and so takes less.
- That full shards shedding their worlds was most of the whole fleet's cost. With fuller shards the pool has a tenth of its time.

## What a second reader found in the padding

It was zeros at first, and recovery took those for a torn frame. Neither fault lost data, and each has a test that failed.

- **A log that had lost its oldest segment lost its whole disk.** A tail may hold the frame that freed that segment, and now there always was one. Ignoring zeros would be unsafe, since a lost frame often reads as zeros. So the padding is another byte.
- **A reader of a running node's log could report damage.** A file that only grows is always read as a prefix. One that is overwritten may be read without one frame and with the next. So a segment with a gap is read twice. A copy made by another program can still have such a gap.

A bad sector in the padding still counts as one that may hide the log's end. That is safe, and adds about 16 such sectors to a segment of at least 512.
The simulator padded by 2 KiB, and so only after frames of under 256 bytes and never by a whole sector. It now pads by 12 KiB.
