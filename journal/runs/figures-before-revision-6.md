# The figures before revision 6

Every run that the manual quoted at efa92482, with its commit.

[BENCHMARKS.md](../../docs/reference/benchmarks.md) defines each scenario. Unless a section says otherwise, three nodes and the
players share one otherwise idle 32-core AMD EPYC virtual machine, every flush lasts at least 2 ms, and every
run is shown. **Bold** figures miss their targets. No run had a wrong answer, though `transfer` [reported some](figures-before-revision-6.md#the-latest-figures) in error. Most figures are of one run, and
the machines' hosts had other tenants, so differences of a fifth mean little.

## What the corrections cost

`dce1050` and `936169b`, which has most of revision 5, ran in turn on one machine, three times each: `busy-world` for 20 s, and `failover` with 0.2 GB.
A run in brackets counts neither way, because the host stole over 0.5% of the processors' time. No run had a miss or a wrong answer.

| | `dce1050` | `936169b` |
|---|---|---|
| `busy-world`: reply p50, ms | 5.21, 5.20, 5.24 | 5.32, (5.44), (5.48) |
| Reply p99, ms | 7.37, 6.89, 7.58 | 6.94, (10.83), (9.46) |
| Cores | 7.42, 7.42, 7.54 | 7.81, (8.01), (8.13) |
| The world's thread, µs an action | 10.13, 10.27, 10.47 | 11.65, (12.06), (12.05) |
| `failover`, worst gap in ms: primary killed | 258, 247, 237 | 189, 405, (217) |
| Primary paused | 414, 418, 370 | 413, 325, (332) |
| Replica killed | 226, 252, 196 | 292, 283, (401) |
| Replica paused | 257, 261, 258 | 257, 277, (301) |

By the one run that counts, a busy world takes about 5% more cores and 13% more of its own thread. The effect on the p99 is not settled, and a killed
replica's gap seems longer.

`8e31b92`, which has most of the later corrections too, has one run on a machine of the same kind, with no run of `dce1050` beside it. `busy-world` had a p50 of 5.32 ms and a p99 of 8.44, on 7.92 cores,
at 11.58 µs an action. `failover` dealt 55 faults of every kind. Its worst gap was 567 ms: 496 for a killed primary, 333 for a paused one, and 327 and 306 for a replica. Neither had a miss or a wrong answer.

`e5c977c` also hashes every write and event, keeps live queries' indexes twice and paces the links between nodes. It ran `busy-world` in turn with `dce1050` in the same way. Every run counts, and none had a miss or a wrong answer.

| | `dce1050` | `e5c977c` |
|---|---|---|
| Reply p50, ms | 5.19, 5.32, 5.23 | 5.41, 5.46, 5.49 |
| Reply p99, ms | 7.07, 7.32, 6.96 | 6.92, 8.10, 9.19 |
| Cores | 7.44, 7.83, 7.60 | 8.38, 8.53, 8.71 |
| The world's thread, µs an action | 10.29, 10.92, 10.49 | 12.10, 12.30, 12.56 |

So by the medians the corrections take 12% more cores, and 17% more of the world's thread.

`a1eb0c5` also waits for slow links and cuts large messages into parts. It ran in turn with `dce1050` on a busier host, so few runs count. `failover` had 0.2 GB and one fault of each kind. None had a miss or a wrong answer.

| | `dce1050` | `a1eb0c5` |
|---|---|---|
| `busy-world`: reply p99, ms | (7.83), (7.58), 10.42 | 6.78, (19.89), (9.24) |
| Cores | (8.05), (7.80), 7.66 | 8.04, (8.21), (8.39) |
| The world's thread, µs an action | (11.22), (10.89), 10.74 | 11.57, (12.90), (12.30) |
| `failover`, worst gap in ms: primary killed | 283, (246), (359) | (246), (221), (328) |
| Primary paused | 404, (382), (332) | (425), (402), (359) |
| Replica killed | 252, (250), (266) | (361), (351), (312) |
| Replica paused | 265, (262), (260) | (322), (292), (296) |

Every gap is within the 500 ms that is aimed at. A killed replica's was 45 to 110 ms longer, and a paused one's 30 to 60, in each of the three pairs.

### The full sizes again

`dce1050` and `a8dd1ed` ran in turn on idle machines. No run had a wrong answer. `fleet` measured for 15 s, and its figures after a semicolon are from a second machine.

| | `dce1050` | `a8dd1ed` |
|---|---|---|
| `fleet`: reply p99 before the loss, ms. No call was missed then | **160, 128** | **177**, (575); **186** |
| Misses after the loss ([F3](../bugs/fleet/F3-misses-during-a-repair.md)) | **3,672**, 0 | **639**, (1,241); **12,504** |
| The longest wait after it, s | **over 5 or refused, 2.7** | **over 5 or refused**, in each |
| Three copies again in, s | 40, 36 | 40, (40); 44 |
| Cores | 18.2, 17.9 | 19.2, (19.0); 20.2 |
| Memory, GB | 41, 41 | 35, (37); 35 |
| `fleet --worlds 200 --players 500`: misses; the longest wait after the loss, ms | 0; 189 | 0; 534 |
| `rush`: calls refused ([N95](../bugs/security/N95-refusals-after-a-stall.md)); back to normal in, s | 0; 0.75 | **33; 1.25** |
| `hostile`, 5 s for each attack: honest calls refused, and breaches | 0 | 0 |
| Honest players' worst reply p99, and the neighbour's, ms | 9.1, 8.3 | 11.7, **10.4** |
| Peak memory | 1.22× | 1.19× |

Three more ran on a 32-core Xeon that was **shared with other work**, with `a8dd1ed` built without link-time optimisation. They show only that the answers stay right when the nodes are starved. None had a wrong answer or a crash.

| | Load | `dce1050` | `a8dd1ed` |
|---|---|---|---|
| `large-world --gb 11` | 85 to 350 | Not run | 9.8 million actions checked, and **1.9 million** misses. 13.6 GB of memory and 4.5 of disk a copy; rebuilt in 63 s; cold start in 21 s |
| `hostile`: honest calls refused | 100 to 200 | 0 | **46,185**, with no breach |
| `rush`: calls refused | 80 to 140 | **10,187** | **20,473** |

Those two runs of `hostile` were minutes apart. Of the 46,185, 43,722 were the gateways' [refusal of overload](../../docs/reference/limits.md#overload), a rule that `dce1050` has too, and 2,100 were refusals whose reason was lost with the connection.
No honest call was reported as refused by a bound that the corrections added. Players also left a node that seemed silent 88,000 times, against 2,600. Run at the same time, with four attacks and a load of 130 to 400, both commits refuse
calls with the same two errors: `dce1050` 140 and `a8dd1ed` none with 300 players, and 7,559 and 14,869 with 600. In one more pair with 600, `dce1050` could not let them all in within 30 s, and `a8dd1ed` refused 119,372.
So a starved machine makes both refuse honest calls. `a8dd1ed` needs more time for each, and probably does so sooner, but these runs are too few to say by how much.

## The latest figures

`26e57ad` ("now") and `d455708` ran in turn on one machine, under the same load generator and with fresh seeds. Each ran a module built with its own SDK.
**Every run was shorter than the standard, and all but `busy-world` and `transfer` had 0.2 GB in place of 1.** A run in brackets counts neither way, because the host
stole over 0.5% of the processors' time. The baseline's figures are from another day, with its own generator, over 60 s. The sections after this one describe older commits.

| Scenario | Target | Result |
|---|---|---|
| `busy-world` | Reply p99 of 6 ms, on 6 cores | **Both missed**, as `d455708` misses them on this machine. It takes no fewer cores than before |
| | Watcher p99 of 25 ms | Met |
| `capacity` | 15,000 players, at 7 µs an action | **Both missed.** 10,000 held in every run that counts, at 7.7 to 8.1 µs. No larger size held |
| `small-world` | Watcher p99 of 8 ms | Met, at the price of up to a core |
| `transfer` | p99 of 11 ms with 2,560 in flight | Met |
| | 800,000 a second at the best depth | Met in two runs, and **missed** by 1% in the third |
| `failover` | Worst gap of 500 ms, and views current in 2 s | Met, for kills and pauses |
| | No worse than `d455708` | **Not shown.** A killed primary's gap, and replies with a replica dead, were worse in both runs |
| `hostile` | Every target | Met in one short run, and **missed** in two full ones on a slower machine |

Not run again: `large-world`, `fleet`, `crowd`, `overload`, `runaway`, `rush`, the peers, separate machines, and the other faults of `failover`.

| `busy-world`, 1 GB, 15 s | Baseline | `d455708` | Now |
|---|---|---|---|
| Reply p50, ms | 5.1, 5.2, 5.1 | (5.5), 5.2, 4.9 | 5.4, 5.2, 5.1 |
| Reply p99 | 13.4, 11.2, 8.4 | (8.7), 7.6, 6.3 | **7.5, 6.9, 7.0** |
| Reply p99.9 | 100, 18.4, 13.2 | (12.3), 11.5, 9.4 | 10.4, 10.9, 9.9 |
| Watcher p99 | 26.3, 21.0, 19.6 | (25.9), 25.1, 24.6 | 24.4, 24.5, 24.3 |
| Longest stall | 12.9, 8.6, 8.9 | (7.4), 14.4, 10.7 | 8.0, 7.4, 7.2 |
| Cores, all three nodes | 9.0, 9.1, 9.0 | (7.7), 7.5, 6.7 | **8.2, 7.4, 7.1** |
| The world's thread, µs an action | | (16.9), 16.2, 14.2 | 11.3, 9.9, 9.6 |
| Stolen, % | | 2.23, 0.25, 0.03 | 0.25, 0.04, 0.02 |

| `capacity`, 10 s | `d455708`, 10,000 players | Now, 10,000 | Now, 12,500 | Now, 15,000 |
|---|---|---|---|---|
| Reply p99, ms (10 to hold) | (141), (69), (11.8) | (16.5), 7.0, 6.9; 8.0 | (19.4); **10.7** | **20.1** |
| Reply p99.9 (50) | (missed), (76), (18.1) | (21.6), 11.7, 11.3; 11.8 | (34.5); 28.9 | 34.0 |
| Watcher p99 (50) | (131), (73), (26.9) | (46.7), 41.6, 41.5; 41.7 | (45.1); 42.7 | 47.9 |
| Misses | (2,589), (0), (0) | (0), 0, 0; 0 | (0); 0 | 0 |
| Cores | (12.3), (12.7), (12.1) | (12.6), 12.8, 12.6; 12.7 | (14.1); 13.9 | 14.9 |
| The world's thread, µs an action | (13.8), (14.9), (13.8) | (8.8), **7.9, 7.7; 8.1** | (8.8); **7.8** | **7.9** |
| Stolen, % | 12.3, 0.62, 2.93 | 11.8, 0.16, 0.08; 0.22 | 2.32; 0.32 | 0.40 |

The figures after a semicolon, and those for 15,000, are of `dd53b22`, a little earlier and on another such machine. A profiler ran for half of the run with 15,000.
[The journal](profile-at-15000.md) has that profile, and the same size with other settings.

| `small-world`, 8 s; at most 0.04% stolen | `d455708` | Now |
|---|---|---|
| Watcher p99, ms | 24.9, 24.4, 24.4 | 7.3, 7.1 |
| Reply p99 | 6.2, 5.5, 5.6 | 6.0, 5.7 |
| Cores | 2.3, 1.8, 1.9 | 3.2, 2.9 |
| kB a second to each player | 8.9, 9.1, 9.2 | 10.5, 10.7 |

| `transfer`, 5 s at each depth; at most 0.07% stolen | `d455708` | Now |
|---|---|---|
| Thousands a second, with 2,560 in flight | 383, 377, 431 | 429, 464, 462 |
| Their p99, ms | 14.9, 27.0, 13.3 | 8.6, 8.1, 8.3 |
| Thousands a second, at the best depth with no refusal | 383, 377, 431 | **794**, 850, 843 |
| Thousands of refusals, at all other depths | 4,519, 4,308, 3,815 | **54, 319, 118** |

So a deep pipeline is still refused at times: with 5,120 in flight in the first run, and 40,960 in the others.

Those three runs also failed the benchmark's check, with 2, 4 and 5 wrong answers. The check then required a connection's answers to *arrive* in the order of their
positions. In all eight cases that we saw, the client had changed nodes, and a call that had run earlier was answered later, which breaks no promise. We did not see the other three.
Since `4c6a1f4` the check goes by the calls' numbers, and one run of `22b419a` with it had no wrong answer: 833,000 a second at the best depth, and a p99 of 9.2 ms with 2,560 in flight.

| `failover`, each fault twice; ms | `d455708` | Now |
|---|---|---|
| Worst gap, primary killed | 343, 242, 266 | 392, 408 |
| Primary paused | 406, 319, 331 | 396, 298 |
| Replica killed | 132, 268, 224 | 318, 195 |
| Replica paused | 241, 274, 233 | 265, 267 |
| 99% of views current, in the worst fault | 887, 922, 909 | 857, 883 |
| Reply p99 before any fault | 7.3, 5.7, 8.0 | 10.9, 7.3 |
| Reply p99 with a replica dead | 7.6, 5.8, 5.7 | 10.4, 9.1 |
| Stolen, % | 0.14, 0.02, 0.08 | 0.47, 0.03 |

Nothing was lost, duplicated or missed. Time ran out before the new code's third runs of `failover` and `small-world`.

| `hostile`, one run, 4 s for each attack; 0.03% stolen | Now | Target |
|---|---|---|
| Honest players' reply p99 in the worst attack, ms | 9.8 | 15 |
| The neighbour's | 6.8 | 10 |
| Honest calls refused, and breaches | 0 | 0 |
| Peak memory | 1.26× | 1.5× |

The worst attack was `names`. One earlier run of full length, at `bc9809e`, gave 11.0 ms, and **10.2** for the neighbour under that attack.

Two runs of `22b419a` at full length **missed**, on a machine that had just been building: **111 and 104 ms**, and **35 and 27** for the neighbour, with no
refusal and at most 1.32× the memory. The honest players' p99 was 51 ms there before any attack, and a plain busy world of 0.2 GB got 19 ms, or 37 with `d455708`.
So we suspect that machine, but a full run on a quiet one is still owed.

## The busy world

`./x bench busy-world`: 5,000 players, 30,000 actions a second, 1 GB, 60 s. Three runs of `5c1a886`, in turn
with three of [the baseline](baseline.md). None had a miss.

| | Baseline | `5c1a886` | Target |
|---|---|---|---|
| Reply p50, ms | 5.1, 5.2, 5.1 | 4.8, 4.8, 4.7 | |
| Reply p99 | 13.4, 11.2, 8.4 | **6.10, 6.10**, 5.99 | 6 |
| Reply p99.9 | 100, 18.4, 13.2 | 9.2, 8.7, 7.9 | 25 |
| Watcher p99 | 26.3, 21.0, 19.6 | 24.5, 24.5, 24.5 | 25 |
| Longest stall | 12.9, 8.6, 8.9 | 7.2, 6.5, 7.3 | 50 |
| Cores, all three nodes | 9.0, 9.1, 9.0 | **7.1, 7.2, 7.0** | 6 |
| kB a second to each player | 8.5, 8.7, 8.6 | 8.3, 8.6, 8.3 | 10 |

Replies and cores are outside the baseline's range. Watchers paid for it, with about 4 ms. Each side ran its own load generator, and the
baseline's has stalls that ours no longer does, so some of the gain in the tail is the generator's.

One short run of each of these, at `bce9187`:

| | Reply p99 | p99.9 | Watcher p99 | Worst gap | Cores |
|---|---|---|---|---|---|
| Plain (1 GB, 20 s) | **7.5** | 12.4 | 24.7 | 23 | **7.6** |
| `--upgrade`, which adds a column and an index in 7 s (1 GB, 20 s) | **8.8** | **29.3** | **25.1** | **51** | **7.5** |
| `--tls` (0.2 GB, 12 s) | **7.0** | 11.5 | 24.9 | 19 | **7.4** |
| `--archive` (0.2 GB, 12 s) | **6.2** | 14.3 | 24.6 | 23 | **7.0** |

On an idle 32-core Xeon, `--archive --console` (1 GB, 15 s) gave **8.2**, 14.1, **25.3**, 23 and **6.5**, with no plain run beside it.
TLS adds a tenth to the bytes. What it costs in cores, and what the archive does, is within the spread of single runs.

### Where the time goes

A scratch build stamped 210,000 actions at nine places each, with 5,000 players. This is the calmer of two such runs; the other's
p99 was 6.8 ms. Times are in microseconds.

| From the step before, until | Median | p99 | Mean, among those near the p99 |
|---|---|---|---|
| The player sends it | 69 | 392 | 135 |
| A gateway admits it | 70 | 270 | 97 |
| The primary stamps it | 237 | 600 | 380 |
| Two disks have flushed it | 3,491 | 4,375 | 4,067 |
| Its own node hears of the commit | 120 | 391 | 178 |
| The executor comes to it | 79 | 933 | 167 |
| It has run and been matched, with its neighbours | 238 | 760 | 392 |
| The gateway has the reply | 96 | 397 | 175 |
| The player has it | 158 | 613 | 317 |
| **In all** | 4,825 | 6,028 | 5,911 |

The same run's processor time, for all three nodes together:

| | Cores | µs an action | Mostly |
|---|---|---|---|
| Gateways | 4.0 | 133 | The kernel's TCP, for the writes to watchers |
| Executors | 1.4 | 47, or 16 on each copy | The reducer and its rows 62%, matching 16%, wake-ups 13%, history 4%, changes of view 4% (shares from a smaller run) |
| Replicators | 1.4 | 47 | Sleeping, waking and sending, for 5,000 entries a second |
| Logs | 0.3 | 10 | Flushing |

[The journal](../decisions/gateways.md) has each design that was tried against those. Two were compared at an earlier
commit, `99c7161`, whose own p99 was 9.6 to 18.7 ms on 8.3 to 8.7 cores (0.2 GB, 10 s):

| | Reply p50 | Reply p99 | Watcher p99 | Cores |
|---|---|---|---|---|
| All on the primary (`--primary-only`) | 5.3, 4.9, 4.8 | 85.0, 8.0, 9.1 | 104, 31.3, 32.0 | 7.1, 6.8, 6.5 |
| A write for every update (now `REPRISE_WRITE_DELAY_MS=0`) | 8.1, 9.9, 8.6 | 18.6, 22.8, 21.7 | 19.7, 21.3, 20.8 | 9.5, 9.6, 9.7 |

Writing at once gains watchers about 3 ms and costs callers about 12. Keeping everyone on the primary saves
nearly two cores, but then a failover moves every player.

## More players

![Reply and watcher p99 against players](figures/players.svg)

`./x bench capacity --until-collapse --gb 0.2 --seconds 12` at `5c1a886` held **5,000** players, against a target of 15,000. But that search
gave the generator eight threads at every size, and they were 94% busy at 7,500 and full from 10,000. The baseline was run only at the first two sizes.

| Players | 2,500 | 5,000 | 7,500 | 10,000 | 12,500 | 15,000 |
|---|---|---|---|---|---|---|
| Reply p99, ms (10 to hold) | 6.1 | 6.0 | 14.2 | 41.5 | 67.5 | missed |
| Cores | 4.6 | 7.0 | 9.4 | 11.9 | 13.0 | 14.6 |

With 16 threads, at `bce9187`, 10,000 players had a p99 of 14.4 ms, and 12,500 had misses. The limit is then the world's thread. It takes about 15 µs an action
beside busy sockets, against 3 to 7 alone, and 15,000 players need 8. Matching has since moved to [threads of its own](../decisions/view-actors.md).

With the search's threads mended, one run of each on an idle 32-core Xeon, at `8d40cf7`: **7,500** players held, with a p99 of 8.0 ms on 7.5 cores, and 10,000
did not, with 11.9 ms on 9.6.

`./x bench crowd --gb 0.2 --seconds 12` at `bce9187`: with 1,000 players in one place, their watchers' p99 was 24.9 ms (100), and everyone else's replies
8.6 (10).

## Read copies

On separate 4-core machines, 1.1 to 1.2 ms apart, with watchers held to a p99 of 50 ms and flushes not slowed:

| Read copies | 0 | 2 | 4 |
|---|---|---|---|
| The most players that held, of the sizes tried | 3,500 | 5,000 | 6,500 |
| Reply p99 with 5,000 players, ms | 39, 288 | 22 | 18 |

Those machines' network costs more processor time than Reprise does, and these runs check no answers.
[The journal](../decisions/read-copies.md#on-larger-machines) has every run.

## Transfers

`./x bench transfer --seconds 15` at `51e0c26`, with 2,560 calls in flight.

| | A reply waits for | A second | p99, ms | At its best depth |
|---|---|---|---|---|
| Reprise | two disks | 393,338 | **15.7** | 480,598, while refusing more than that |
| Redis | the primary's disk | 124,800 | 37.9 | 144,269 |
| Tarantool | the primary's disk | 65,423 | 54.3 | 73,747 |
| PostgreSQL, with 256 in flight ([why so few](peers.md)) | two disks | 271 | 4,284 | 321 |

![Reply p99 against transfers a second, for Reprise and its peers](figures/transfers.svg)

That is 3.2 times Redis at the same depth, and **2.7** times Redis at its best. The targets are 350,000 a second, 11 ms and 3 times,
and the goal for any depth is a million. A run on a quieter host, at `bce9187`, gave 437,143 with a p99 of **13.1**, and 685,364 at the best depth.
At `ad211cf` a 32-core Xeon gave 470,803, **12.2** and **2.9** times. With 2,560 in flight, each waiting for up to two flushes, the rate cannot pass
about 600,000. The tail has not been profiled.

## Failover

`./x bench failover` at `51e0c26`: 55 faults, five of each kind, with 5,000 players. Nothing was lost, duplicated or missed.
The machine had no nftables, so a pause stands for a cut, and one-way cuts and `isolate` were left out.

| Worst of five, in ms | Killed | Paused | Cut off | Disk stalled | `reprise failover` | SIGTERM | Target |
|---|---|---|---|---|---|---|---|
| Primary: worst gap | 374 | 286 | 345 | **580** | 36 | 372 | 500 |
| Primary: longest stall | 83 | 180 | 189 | 192 | 12 | 28 | 50 if planned |
| Primary: 99% of views current | 367 | 876 | 255 | 573 | 78 | 354 | 2,000 |
| Replica: worst gap | 448 | 236 | 222 | 25 | | 33 | 500 |

Reply p99 was 7.0 ms before any fault, 8.6 with a replica dead and 7.4 with its disk stalled. An earlier run with real cuts,
each fault once, had a worst gap of 328 ms. [The journal](../decisions/failover.md) has more.

## A large world

`./x bench large-world` at `51e0c26`. The host kept both runs waiting for its processors, the larger for 934 seconds in all.
[The journal](../decisions/large-worlds.md) has 3, 6 and 8 GB, on other machines or earlier code.

| | 2 GB | 20 GB | 20 GB, at `8ea9a90` | Target at 20 GB |
|---|---|---|---|---|
| Resident in each copy, GB | 2.8 | 23.9 | 23.9 | |
| Longest stall, through two snapshots, ms | 14 | **55** | **54** | 50 |
| Reply p99.9, ms | 18.2 | 24.9 | **96** | 25 |
| Worst gap, ms | 200 | 370 | | |
| Peak memory | 1.15× | 1.08× | 1.04× | 1.3× |
| Disk for each copy, GB | 0.9 | 14.4 | 7.7 | 18 |
| Cold start, s | 13 | 16 | 30 | 60 |
| Rebuilding a wiped replica under load, s | 12 | 60 | 49 | 120 |
| Replay, actions a second | 155,000 | **187,000** | **103,000** | 200,000 |

Nothing that we have logged explains the worst gaps. A table with only a primary key costs 5 to 10 bytes a row if its keys rise. In random
order, rows of 200 bytes cost 18, and rows of 256 and 400 cost **29** and **42**. The target is 24.

## Overload

`./x bench overload` at `51e0c26`. The world could take 160,686 actions a second from 5,000 players, and was offered 2.16 times that.

| | | Target |
|---|---|---|
| Answers, over those at the peak | 0.90 | 0.8 |
| Peak memory | 1.16× | 1.5× |
| Back to normal in | 1 s | 5 s |

The game's rules deny most of what players do at such a pace, and a denial is an answer. Commits alone were 3.6 times those
at the peak in this run, and 0.72 and 0.81 times in two earlier ones.

## Runaway logic

`./x bench runaway`.

| | `bce9187`, 0.2 GB | `51e0c26` | Target |
|---|---|---|---|
| A loop is stopped in, ms | 2.4 | 2.3 | 5 |
| Everyone else's reply p99, in the worst stretch | **17.3** | 14.99 | 15 |
| Longest stall | 17 | 19 | 100 |

The worst stretch is that of the reducer which declares 10 ms, so the target is met only just, and not every time. At `99c7161` these were 5.1 to 5.5, 55 to 76, and 43 to 48.

## The fleet

`./x bench fleet --seconds 15`, one run at `8d40cf7`: 400 worlds, 6,136 players and 12 nodes on one idle 32-core Xeon. It missed no call, but
**most later runs [missed hundreds or thousands](figures-before-revision-6.md#the-full-sizes-again) after the loss**, and had replies several times as slow.

| | | Target |
|---|---|---|
| Worst world's reply p99, ms (all worlds together: 23.4) | **31.8** | 15 |
| An idle copy | 1.4 MB, 0.013% of a core | 2 MB, 0.02% |
| Serving again in, ms | 348 | 1,000 |
| Three copies again in, s, with the 30 of grace | 37 | 120 |
| All nodes | 20.3 cores, 41 GB | |

The worst world's p99 has not been profiled.

`./x bench fleet --url`: 400 worlds on twelve 8-core virtual machines in three zones, with six more for the players. Flushes
took about 1 ms, and were not slowed. The network was a tunnel in user space, with a round trip of 1.1 ms, that cost more
processor time than the nodes did. **So the players were a fifth of the 5,000/k that separate machines call for**: 6,136 in all,
and 36,800 actions a second. At 2,000/k one generator could not get its players in, and a second was swamped. Each run lost the busiest world's
primary under full load. None of these had a miss or a wrong answer.

| | Before `3a440b3`; frozen | `3a440b3`; frozen | `3a440b3`; machine destroyed | Target |
|---|---|---|---|---|
| Worst world's reply p99, ms | **18.0** | **131** | **177** | 15 |
| Reply p99 of each generator's worlds together | 11.5 to 13.6 | 11.8 to 12.7 | 11.1 to 12.7 | |
| Serving again in, ms | 788 | 651 | 749 | 1,000 |
| Three copies again in, s, with the 30 of grace | 37.6 | 39.4 | 41.6 | 120 |
| Cores, all nodes | 17.3 | 17.2 | 17.1 | |
| Memory, all nodes, GB | 51.6 | 30.5 | 31.0 | |

At least 5, 7 and 8 of the 300 inhabited worlds missed the 15 ms, and we have not proved why. The busiest had 13.8, 12.0 and 10.9. A run with one generator and 300/k
players gave **307** ms. It also measured an idle copy: 1.2 MB, and no processor time that could be seen. The quiet
fleet of twelve, below, gave 1.6 MB and 0.005%. The targets are 2 MB and 0.02% of a core.

With one world in a hundred played, on 1-core machines, beside the simulator's counts:

| | 12 nodes, 400 worlds | Simulated | 100 nodes, 4,000 worlds | Simulated |
|---|---|---|---|---|
| Idle: the median node's peers, and its packets a second | 9; 443 | 9; 469 | 26; 1,283 | 23; 1,292 |
| Idle: a directory voter's | 11; 541 | 11; 551 | 99; 4,880 | 99; 5,046 |
| That voter's replicating thread, % of a core | 1 | | 3 to 4 | |
| Idle: calls to the directory | 0 | 0 | 0 | 0 |
| A node is frozen: its worlds have primaries in, ms | 190, 160 | 180 | 260, 190, 180 | 170 |
| Their new copies serve, s after the grace | 2.5, 2.5 | 2.5 | 1.4, 1.9, 1.7 | 0.35 |

The real figures were all run, and come from the nodes' logs and sockets. The benchmark itself did not finish either of its two runs of 4,000 worlds.
It did finish on 40 played worlds that were added to the second fleet: a gap of 363 ms, repair in 31.3 s, and no wrong answer. At 12 nodes
it had no wrong answer, but an idle world took **1,223** ms to answer. [The journal](real-fleets.md) has all of that.
[What it says of 1,000 machines](../decisions/placement.md#at-1000-machines) is extrapolated.
