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

QUIET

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
