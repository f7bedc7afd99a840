# A core for every stage of a busy world

## The problem

At `b8212b8a`, 15,000 players had calls refused. No stage was full: the world's thread ran for 52% of the time, the view actor for 63 to 69%, and five gateways for 37 to 58% each.
But each stood in a run queue for another 25 to 43%, on a machine with other work too. [Reserved cores](cores-for-three-stages.md) had been built for that, and were off after one bad run.

That run had left the generator free to use the reserved cores. With a cpuset for each node, the same binary took 5.0 µs an action for 8.0, and refused nothing. Its p99 was still 50 ms.

## The machines and the method

Both are 32-core EPYC virtual machines, with three nodes and the players. *Zen 5* was always busy with builds, so only its processor times count. *Zen 3* was otherwise idle, and is about 1.4 times slower.
Every Zen 3 run but the first set had the cheaper view actor and plan cache of `00e8861e`, and a guided build whose profile was stale.

[A patch](cores-for-every-stage.patch) has the switches. It also logs each turn, job and flush of over 3 or 4 ms, and the slow replies of each 100 ms. [Its last form](cores-for-every-stage-runner.patch) has the runner too.
In `perf` samples we looked for runs of one rare function, which finds a stall even on a busy machine.

## What the tail was

| Cause | Size | Cure |
|---|---|---|
| Waiting for a core | 25 to 43% of the time | Cores for the three serial stages, and now for the gateways |
| The generator's page faults | 4 to 6 ms, twice a second for each thread | [Its memory is touched first](lean-generator.md#the-second-attempt) |
| The plan cache was emptied under its lock, which stopped every gateway | 4 to 28 ms | Plans that are in use are kept |
| The audit of every feed, between a view actor's batches | Runs of 3 to 6 ms | Turns a seventh as long. Not measured alone |
| A snapshot filled the one shared core, so the gateways lost theirs | 20 to 40 ms, with 52 changes of cores in 30 s at 1 GB | Only a foreground thread can take them back |
| Snapshots slow all three nodes' flushes, since they share one disk | 6 to 20 ms | None |

## Every run on Zen 3

`capacity`, with 8 cores for each node and 8 for the players. Times are in ms. No run had a wrong answer, and those below 20,000 had no miss.

| Players | GB; seconds | Setting | Reply p50, p99, p99.9 | Watcher p99 | World's thread, µs | Gateways, µs | Stolen, % |
|---|---|---|---|---|---|---|---|
| 15,000 | 0.2; 9 | Default | 5.3, **9.0**, 19.9 | 45.5 | 7.1 | 65 | 0.09 |
| 15,000 | 0.2; 9 | Default | 5.2, **8.0**, 12.1 | 45.3 | 6.9 | 66 | 0.07 |
| 15,000 | 0.2; 9 | No cores for gateways | 5.4, 11.9, 15.7 | 46.9 | 7.6 | 81 | 0.40 |
| 17,500 | 0.2; 9 | Default | 5.5, 11.2, 29.2 | 46.7 | 7.3 | 63 | 0.02 |
| 15,000 | 1; 30 | Default | 5.6, 17.3, 34.5 | 49.0 | 8.0 | 74 | 0.28 |

All of those came before the cure for the gateways losing their cores.

An earlier set, at 20,000 players and with none of the cures but the first, collapsed or missed in all five runs that ended. A sixth timed out with no output, probably while building its module. Gateways floated in one, slept on their cores in one, and polled in three.
The world's thread took 7.9 to 8.3 µs and was over 90% busy, the view actor and the gateways were 80 to 90% busy, and the generator lagged by 20 ms.

Without cpusets, `busy-world --players 10000 --gb 0.2 --seconds 6` gave these. Time was stolen from each, so the latencies count neither way.

| Cores for | Reply p50, p99 | World's thread, µs | The nodes' cores | Stolen, % |
|---|---|---|---|---|
| The executor, as before | 6.0, 11.3 | 8.7 | 12.7 | 2.8 |
| The three serial stages | 5.3, 9.2 | 7.1 | 15.4 | 0.6 |
| Gateways too | 5.2, 9.8 | 7.2 | 20.9 | 1.3 |

`transfer` made 527,000 a second at 2,560 in flight, 647,000 at 5,120 and 661,000 at 10,240, with no refusal. The world's thread took 1.3 to 1.4 µs.
In the earlier set it made 485,000 and 538,000 at the first and last of those depths, and 509,000 at 20,480. The log then always shared the replicator's core, and that was 86% busy.

## The choice

The serial stages get cores by default. Gateways get them only if no other node has one in the same set, all of them can, and an eighth of the cores are left. A batching node's get none.
With fewer than three left, the log's thread shares the replicator's core. That was never compared in a run that held.

The price is that a node with 8 cores shows 7 as busy from about 7,500 players on. `reprise_polling_seconds_total` says how much of that is waiting.

## Fewer writes at 5,000 players

A gateway with over 500 waiting writes, on a node that is not batching, now counts every gateway's waiting writes at [the gateway's own gap](write-delay.md). Watchers pay for it.

| Gap for the node, µs | Writes an action | Gateways, µs | Cores | Reply p99 | Watcher p99 |
|---|---|---|---|---|---|
| 12, as before (3.2% stolen) | 7.8 | 133 | 7.9 | (12.9) | (28.3) |
| **22** | 4.7 | 95 | 6.5 | 6.7 | 42.9 |
| 26 | 4.4 | 92 | 6.5 | 6.9 | 45.5 |
| 26, with entries 130 µs apart (2.2% stolen) | 4.4 | 96 | 7.0 | (7.5) | (45.6) |

We had blamed a crowded world's wider gap between entries for the p99's rise from 5.8 ms. The last row never has that gap, and its median was no better: 5.39 for 5.34. The cause is still not known.
Fetching connections ahead of their writes took a gateway from 54% busy to 51 and 53%, on three nodes side by side.

## Whether it does harm

These ran on Zen 5 beside builds, where a node takes no core since none is idle. So the nodes were shown a `/proc/stat` that counted only the run's own threads. The latencies are noisy, but the choices of cores are real.

| Case | What the nodes took | Result |
|---|---|---|
| `transfer` on 2 cores, or shown a quota of 4 cores in 16 | None | No miss |
| On 4 cores | The executor's | No miss |
| Three nodes on the same 16 cores | The executor's and the replicator's, and none for gateways | No miss |
| On 5 cores, with flushes not slowed | The log ran for 30 to 43% of the time, and crowded the replicator off its core every 2.5 s | No miss |
| 11,000 players and 1 GB on 8 cores | Seven, with no change in 26 s | Reply p99 17.7 ms, against 66 with none |
| Two kills under 9,000 players on 8 cores, twice | Six, and the fourth gateway's later | One run had a worst gap of 1.2 s. The other had 2,806 calls refused. With none: 1.6 and 1.4 s, and no refusal |

Those runs, and a second reading, changed four rules. The table is from before the first two.

- **Gateways hold cores only while every busy stage has one.** Players who fail over go to the lightest gateway. That had no core, and shared two with all the jobs. In the run with refusals it got one late, which is the likely cause but is not proven.
  A replicator that had lost its core could also never get one back.
- **Once the replicator has lost a core that it shared with the log,** gateways leave three cores for a minute, so that the log stays off it.
- **A core's other hardware thread is counted before it is taken.** A node could take a core, find the rest full, and give it back, over and over. This was found by reading, since these machines show no such threads.
- **Only a crowded gateway counts the others' writes in full.** Otherwise a small world's watchers waited up to 1.8 times as long beside other worlds. They still do if they share a gateway with a crowd.

After those, the fast disk's nodes changed cores once and then stayed put. Two more runs with kills had no refusal, and worst gaps of 1.4 s.
A fleet of 60 worlds on four nodes, run before them, had no miss. Its nodes took cores for at most 2 s at a time, three times in 88 s.

## At full size, beside `b8212b8a`

`capacity --players 15000 --seconds 20`, at 1 GB, on the idle machine and in this order. Both are guided builds, with the newer one's generator, module and cpusets. No run had a wrong answer.

| Build | Reply p50, p99, p99.9 | Watcher p99 | Longest stall | World's thread, µs | Gateways, µs | Cores | Stolen, % |
|---|---|---|---|---|---|---|---|
| `b8212b8a` | (6.1, 23.8, 41.1) | (53.7) | (18.7) | 7.7 | 89 | 15.4 | 0.88 |
| `dbd24cf7` | 5.4, **9.0**, 10.6 | 45.5 | 6.3 | 7.8 | 65 | 22.1 | 0.05 |
| `b8212b8a` | Collapsed, with 43% answered | | | | | | 3.2 |
| `dbd24cf7` | (5.8, 15.7, 26.9) | (48.4) | (11.6) | 7.4 | 71 | 22.0 | 0.94 |
| `b8212b8a` | Collapsed, with 70% answered | | | | | | 10.4 |
| `dbd24cf7` | (8.6, 32.6, 60.0) | (61.2) | (18.9) | 8.5 | 78 | 21.5 | 3.5 |

Only the second run counts, and it holds. That is one run and not three, and the old build has none to set beside it. Those that did not collapse had no miss, and everyone entered in 6.0 to 6.3 s.
In the last, seven players left a node that seemed silent. The world's thread is no faster than it was. The cores include polling, and the gateways' time does not.

## What is left

- **Jobs have one core of eight.** After a failover they filled it for about a second, while the gateways polled. A 20 GB snapshot has not been tried there.
- **20,000 players** need 5.9 µs. Zen 5 ran them for 30 s with no miss, at 4.8 µs and with every stage under 65% busy, but builds spoiled its latencies. Zen 3 takes 7, and [its profile is flat](prefetching.md#paths-in-place-of-addresses).
  We borrowed no cluster: moving the players away would not close that gap on Zen 3, and Zen 5 does not need it.
- **Gateways** take 51 µs on Zen 5 and 65 on Zen 3, against 38. About 70% is the kernel, and half of a send is loopback doing the receiver's work. The watchers' 50 ms allow no fewer than 4.2 writes.
- **4.5 cores for 5,000 players** would be 150 µs an action, and it takes 217. Threads that sleep pay about half as much again for the same work, and replicators over three times.
  One entry for each flush would cut their wake-ups. We did not build it: a replica whose disk serves other worlds too would often just miss its flush, and add 2 ms.
- **A million transfers** needs a third off both the world's thread and the primary's replicator. No function is over 6% of the first, and the module's code is 11%.
