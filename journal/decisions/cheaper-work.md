# Cheaper work, and less memory, in a fleet

## The problem

`fleet-capacity` held 800 players a core, where a launch night needs 1,300, and a node took 2.8 times the memory of its rows.
[Waiting longer](fewer-entries.md) had little left to give. On separate machines, threads were also started and ended every few seconds, and a node with room answered as late as a full one.

## Where the time goes

Both columns are unwound stacks of a slice of 900 players a core, on three nodes of two cores, with flushes of 2 ms and no LTO or profile. Each is one run.
The cores were reserved, but share their caches and physical cores with others that were compiling. The first run was also slowed by its profiler, and was overloaded. **So compare shares, and not totals.**

| Share of the nodes' time, with the kernel's part in brackets | 34c6607e | After | It grows with |
|---|--:|--:|---|
| `send` to players. On loopback, half of that is delivering the packet | 17.4 (16.7) | 25.3 (24.1) | Writes. The overloaded run made fewer |
| Compressing them | 3.0 | 3.5 | Writes |
| The rest of the gateways: reading, admitting and copying | 9.0 (0.9) | 8.4 (0.8) | Calls and watchers |
| Changes of view, in gateways and view actors | 6.1 | 5.6 | Moves |
| The replicator | 17.0 (1.5) | 15.2 (1.8) | Entries |
| Executors, on three copies, with their host calls | 18.7 (1.1) | 17.3 (0.7) | Actions and timers |
| Matching and mirrors | 8.5 | 8.0 | Changes |
| **History** | **3.2** | **1.0** | Changes, on three copies |
| **Audits** of rows and mirrors | **4.8** | **2.8** | Rows |
| The log | 4.9 (2.7) | 5.2 (2.7) | Flushes |
| Waiting and waking, modules' own code, and stacks that could not be unwound | 7.3 (3.1) | 7.8 (2.8) | |
| *Across those:* the allocator | 6.8 | 5.1 | |

| By thread | 34c6607e | After |
|---|--:|--:|
| Shards, % | 79 | 86 |
| Pools of executors and view actors | 6.8 | 3.7 |
| Jobs | 6.4 | 3.4 |
| The log | 6.2 | 6.2 |
| **Shards' threads that began in 10 s, on three nodes** | **9** | **1** |
| Pools' threads that began | 12 | 3 |
| Resident, GB | 9.3 | 6.8 |
| µs an action | 528 | 353 |

*After* had the first form of the rule for full passes, which is under [what failed](#what-failed). The threads' figures leave out those that ended. The same 34c6607e took 437 µs at 800 players a core, when it was not overloaded.

No function of ours has over 3.3%. The first are the allocator's taking of a free block, `memmove`, and the searches of maps and trees: each is the first to touch some memory.
Recording one row in a history took 1.5 µs, for a copy and a hash of a hundred bytes. So we take the cost of a small world to be the cache lines that it touches. There were no hardware counters to prove that.

## Where the memory goes

One allocation in each 512 KiB was traced, on a node of 34c6607e with 4,800 players.

| | MB |
|---|--:|
| Rows and indexes, with the leaves that mirrors and audits hold | 1,010 |
| **History for resuming views** | **840** |
| Entries of the log, and its books | 140 |
| Feeds, plans and compressors | 80 |
| The rest that is live | 150 |
| Free in the allocator's pages | About 450 |

## What was built

| Change | The rule | By itself |
|---|---|---|
| A shorter history | On a node that batches, beyond the last 3 s it takes an eighth of the rows' weight or 256 KiB, where it took all or 1 MiB. That is about a quarter of a minute of Lanternfall | Nearly all of the 2.5 GB above, by the trace |
| History is sorted late, which was [taken out](#a-second-reading) | Changes are set aside as they come. A job sorts each MiB, so a small world's are forgotten first, unless someone resumes | 2.2 points. A first resume then sorts up to a MiB |
| Audits know leaves | An audit keeps each leaf's sums under a checksum of its bytes, and counts only the leaves that it does not know. Every byte is still read | 2.0 points. What is left is reading the memory |
| Waiting is not overrunning | On such a node a turn overruns by its thread's own clock, or after 40 ms | The threads above. It was not measured apart from the next two |
| A full pass finishes its turns | With no core to spare it takes them for 30 ms, where after 2.5 to 7.5 it gave them to the pools. 64 replays may queue, where 8 did | |
| Shards settle | A new one joins no other for 5 s | |
| Pressure follows the cores | It goes from none to full as the parts fill 50 to 80% of the node's cores, or one part as much of its own | See below |
| Changes wait longer under pressure | 16 ms, rising to the 40 that was already the bound | In a unit test, over a fifth fewer writes for a player with 60 changes a second |
| Fewer polls and clocks | A gateway that batches makes 32 writes in a poll, and not 4. A thread's own clock is read at most every 100 µs | Under a point each, by the profile |

**The rule that flapped** was the watchdog's. It went by the wall clock, so on a full or stolen core any turn could overrun. The shard then moved to a new thread, its turns went to the pools,
a gateway beside the replicator was split off and merged again, and the threads that were left ended after 5 s. The 0.8 of a core that a night showed for threads that did not last was their ordinary work, which the sampler lost as they ended.

**A node with room waited** because pressure went by the fullest shard, from 30%, while shards are packed to 60% on purpose. So a node of any size was under pressure once it had half a core of work.
A slice of 600 players a core now answers in 16 ms, and 31 at the p99, where it took 20 and 39. That is one run of each, on different hosts, and the later had 0.9% stolen.
It takes more processor time for that: 568 µs an action against 533.

## The result

**The targets of 1,300 and 1,900 players a core are missed.** On a quiet machine, one run of the shipped form held 800 a core at 487 µs an action, with a p99 of 44 ms for replies and 76 for watchers.
That is no cheaper than before at that size, since a node with room now batches less. No search was run, and `fleet` was not run.
With six cores a node the same size did not hold: 329 µs, 63 ms and 230, on 9.5 of 18 cores. Such a node has four gateways, which fill first. Both runs also had the replicator's workers, and new rules for spacing writes.

## What failed

- **Keeping a full pass's turns for the next pass.** That kept them off the pools, but put them behind the writes. Writes get cheaper by waiting and turns do not. Overloaded side by side with 34c6607e, it had 549 misses against 103, and we take this for the cause.
- **A trial of huge pages, lower priority for jobs and replays, shorter passes for the replicator and a shorter gap.** It had that rule, on a slow host, and 14 of its 17 slices of 1,100 to 1,300 players a core had not got their players in after 115 s.
  Its one pair that can be compared took 394 µs with huge pages and 459 without, for a tenth more memory. Both were overloaded. `cheaper-work-switches.patch` has the switches.
  A later pair, of 400 players a core on nodes of one core, took 664 µs with them and 823 without, and 2.27 GB against 1.94. But the first answered more slowly, and so batched more, and another run had overlapped them. Huge pages are still the likeliest large gain.
- **Handing out a thread's last freed blocks first,** in front of mimalloc. Two pairs of that size, side by side, took 916 µs with it against 913, and 808 against 846. That does not pay for unsafe code. It is `cheaper-work-freed-blocks.patch`.

## What stands in the way

1. **Writes,** at a quarter to a third of the time. By arithmetic, about a third of a small world's random changes pass for ticks, and so do not wait for company.
2. **Cold memory everywhere else,** in items of under 1% each. Moving inputs after an executor's report is about 1.3%, and the log's map of entries 0.6.
3. **Memory** is still about twice the rows. The allocator's free space is now the largest part of the rest.
4. **Resumes** were not worked on.

## Wrong guesses

- That view actors on replicas, or entering WebAssembly, were large. Without its history an unwatched view actor has under 1%, and so has resetting instances.
- That the gateways made needless system calls. All but `send` come to 1%.
- That a checksum would make audits eight times cheaper. It made them twice as cheap.

## A second reading

**Late sorting was taken out,** which gives back its 2.2 points. The shorter history stays. 227241ca5 has the code.

- To forget unsorted changes it cleared the whole history, with its positions. A view that nothing has touched stays at an old position. So a player who only listened for events, or watched a quiet table,
  was reloaded in a failover and told of missed events, once the world's *other* tables had made a quarter of a minute of changes. [The spare room](vouching-for-views.md) for events and quiet tables was gone too.
- Unsorted changes had no checksum, and in a quiet world lay for ever. A flipped bit would have been sealed at the first resume, and sent.

To have it back, forgetting must keep the positions, note the last one of each table, and sort the events and small tables. Each log also needs a checksum. That reads every change twice, so it would gain less.

The rest was read and not broken.

- **Audits.** A leaf's checksum covers its sizes, slots, tags and entries, and is seeded by its table and index. Branches, and the order across leaves, are checked in every pass. Passes come as often as before.
  A flip among the remembered sums fails the audit, and they are dropped with it.
- **The cached clock** may step back by under 100 µs. Every difference of its readings saturates.
- **The watchdog** relieves a turn that spins after at most two overruns, and one that blocks after 40 ms. `hostile` has still not been run on it.
