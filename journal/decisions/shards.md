# Shards

## The problem

Half a fleet took 17.8 cores, nearly as many as a whole one. An action crossed four threads, and nothing batched until the machine was full.
The estimated floor of the whole fleet is 6.2 cores. The targets were 9 for it, and 5.5 for half.

## The options

| Design | Verdict |
|---|---|
| A replicator in each shard | Not built. Each would need its own links, which divides the batches. The fleet controller and the clean stop assume one. So one replicator still caps a node |
| A fixed thread for each core | Not built. Twelve nodes on one machine would wake 384 threads for 10 cores of work |
| Parts that move between threads by load | Chosen. Each gateway and the replicator has its own `epoll`, so a thread can wait for any set of them |

A shard is set down during each turn of a world, and another thread takes it up after 3 ms. The same protects the replicator from a slow gateway.

## What each change gains

`fleet --worlds 200 --players 500` on a 32-core EPYC virtual machine. Each row changes one thing for 2.2 s of one run, so differences under a core may be noise.
The binary was built with `shards-switches.patch`, which has the switches and the runner. Cores are the nodes' threads' running time, read 0.7 s after each switch, and not the benchmark's own figure.
"Before" is one such window of a separate run of 8 s. Every fleet run had `REPRISE_REPAIR_GRACE_MS=1500` and seed 1, and [reserved cores](cores-for-three-stages.md) were still the default.
The host stole 0.7% of that run, and 2.1% of the one before the change.

| | Cores |
|---|---|
| Before | 17.8 |
| As built | 10.9; 11.2 in another run |
| Passes not paced | 19.2 |
| A pass every 2 ms, not 1 | 9.9 |
| Watchers do not wait 16 ms | 13.8 |
| Worlds on the pool, not on shards | 12.1 |
| No short turns | 12.1 |
| Short turns, but none for Raft alone | 11.1 |
| No [standby replicas](small-worlds.md) | 15.6 |
| Shards split at 30% or at 90%, not 65% | 11.8; 10.1 |

Over all those phases together, replies had a p50 of 7.8 ms and a p99 of 15.6, and the worst world's p99 was 23.8. Before, they were 16.3, 71 and 103.
So those are not the latencies of the settings that shipped, which were not recorded by themselves. Latency was not taken by phase, so the two cheaper settings were not adopted.

## What failed

**Both targets are missed, and the whole fleet did not hold.** It took 21 cores, with a p50 of 26 ms and 838 misses, and 40,514 more during the repair. No answer was wrong.
The host stole 2.4%. With passes of 2 ms it took 18.3 cores. The old code did not finish setting up within 140 s there, so there is no comparison.
Gateways' shards took 8.9 cores, replicators' 3.9, the pool 3.7, logs 1.2 and jobs 1.1. It was not profiled. The pool's share tripled, which suggests that full shards shed their worlds, and so lose the saving when it is most needed.

We guessed that crossing no thread was the main gain. It is worth one core, and pacing eight.
Load was first judged by elapsed time. On a starved machine that sent most worlds to the pool, so long turns are now timed by the thread's own clock.

## What a second reading found

- **The replicator spun.** A copy's alarm for moving inputs was cleared only by moving them, so one that had been removed or not yet made kept it. The simulator had passed 400 seeds so. With an assertion that no alarm is in the past, three of its first four failed.
- **A merged shard could spin for good,** if one of its parts had been summoned just as it joined.
- **A part could run without looking at its sockets,** after a pause or a change of thread, and so take live peers for silent.
- **Busy worlds could pin every executor thread** on 64 cores or more.
- **A standby replica looked only at the last urgent entry.** An outbox's hash rounds overlap, so a committed one could wait 250 ms. Now nothing is put off while any is in the log.

The scenario `removed_copy_loses_its_log` missed its aim on a few seeds. We first blamed a snapshot that the power cut took, and a new shuffle of the seeds would have let that guess pass.
Seed 603 refuted it: the fault was being sent to a voter that had gone astray, and not to the read copy.

After those mends, one run each, without LTO, ahead of other work on 16 cores of a busy machine:

| | |
|---|---|
| `fleet --nodes 4 --worlds 68 --players 200 --seconds 8` | 3.6 cores, p99 15.4 ms, a gap of 157 ms, no miss |
| `crossing --seconds 6`, with no batching | p50 21 ms, p99 39 |
| The same with `--batching-worlds 0` | p50 44 ms, p99 56 |

So batching doubles a crossing's time. It ends when a watcher hears, so 16 ms of that is probably the watchers' wait.
