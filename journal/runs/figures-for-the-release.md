# The figures for the release

*This describes [work that was never released](../decisions/unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

Every run that was made for [the performance page](../../docs/reference/performance.md), including those that failed.

Each section is one fresh 32-core AMD EPYC virtual machine with 128 GiB of memory and 77 GB of free disk, which ran nothing else. Builds were full release builds, with LTO and the committed profile, and without debug information.
A command is the arguments of `./x bench`. Many runs are shorter than the default, as `--seconds` shows. Seeds were fresh. Times are in ms unless marked.
*Stolen* is the host's share of the processors' time, in percent. Over 0.5, a run's latency counts neither way.
*Stages* are the µs of processor time for an action in gateways, replicators, logs, executors and views, on all nodes together, and then in the generator.

## 426de64a: other shapes of game

Zen 3. The build's profile was older than the code, and was recorded again in 31a2bb3a. No run had a wrong answer. Only `overload` and the looping callers of `runaway` had calls refused.

| Command | Seed | Stolen | Result | Stages |
|---|---|---|---|---|
| `runaway --seconds 10` | 2702018390 | 0.39 | A loop stops in 2.52. The others' reply p99: 11.4 when calm, 8.63 beside one loop a second, 134 while every gather loops, 27.5 under loops of 10 ms. Longest stall 30 | |
| `timers --seconds 20` | 278994453 | 0.10 | Reply p99 11.9; watcher p99 44.3; tick 8.39 late; burst 1.36 s; 13.1 cores | 90, 24, 9, 67, 17; 100 |
| `rankings --seconds 30` | 4070503507 | 0.69 | Reply p99 20.1: 21.9 in the job of 17.4 s, and 161 at the kill. No reload or missed event; 8.3 cores | 116, 46, 9, 40, 27; 105 |
| `boxes --seconds 20` | 2150434446 | 0.57 | Reply p99 15.2; watcher p99 50.0; 16.9 cores | 100, 18, 6, 27, 51; 106 |
| `crowd --boxes --seconds 20` | 1687529631 | 0.62 | The crowd's watcher p99 55.0 and reply p99 24.4; the others' reply p99 13.4; 17.7 cores | 144, 43, 10, 35, 62; 131 |
| `overload` | 1056942114 | 0.77 | Offered 2.31 times a peak of 153,963 a second; goodput 1.02; recovery 1 s; memory 1.22 times | |
| `hostile --seconds 5` | 2533301117 | 0.22 | Honest reply p99: 13.2 when calm, 26.7 under `names`, 19.4 under `floats`, 14.2 under `self_join`, and 8.6 to 13.0 under the rest. The neighbour's worst 11.9; no breach; memory 1.12 times | |
| `heavy-calls` | 4027536252 | 0.07 | Reply p99 13.6, p99.9 41.5. Restart 20.8 s; return 27.5 s; rebuild 26.9 s; cold start 2.67 s; memory 1.75 times the rows; the thread 76% busy | 107, 22, 8, 70, 20; 155 |

## edd49b40: the full sizes

Zen 3, on a host that was busy for most of the time.

| Command | Seed | Stolen | Result |
|---|---|---|---|
| `launch-night --seconds 80` | 1657649384 | 12.9 | Collapsed before any fault, and failed its check: see below |
| `large-world` | 2170673913 | 5.8 | No wrong answer or miss. Reply p99 19.4, p99.9 34.5; longest stall 32.7. Rebuild 45.5 s. Cold start 29.2 s, which replayed 2,238,976 actions at 121,568 a second. A copy takes 23.6 GB of memory, 1.08 times that at the peak, and 7.76 GB of disk |
| `idle-fleet` | | About 0 | Ended by a timeout of 330 s, while it was still making worlds. It had used 3 GB of disk, and 6 cores |
| `busy-world --players 500 --gb 0.02 --seconds 2`, on efa92482 | 1130596388 | 0.03 | Only a trial of this generator on that release. No wrong answer; reply p99 5.75 |
| `failover --repeats 1` | | About 27 | Ended by a timeout of 150 s, in its fifteenth fault |
| `capacity --players 20000 --seconds 20` | 2603597139 | 27.8 | Collapsed, with 3% of actions answered. `capacity` checks no answers at a size that collapses |

The launch night had 11,702 players. When calm, 45,369 actions were answered a second, on 16 cores and 24.8 GB, with a median of 328 ms. The generator used 7.7 of its 8 cores, and its own lag had a p99 of 1,054 ms.
There were 1,259,113 misses, the rollout took 115 s, and the worst gap was 103 s. Of 942 matches 85 were missed, and of 1,124 crossings 92. It reported nothing lost or duplicated, and no operator's command.

**It counted 18 wrong answers.** Only the first three were kept. Each was one of the check's own reads of a match, which a node refused, so those matches went unchecked:

    night_b8e8_0--91: SELECT * FROM vein WHERE id >= 16020 AND id < 1099511627776 ORDER BY id LIMIT 5000: this node's disk is stalled or full (unavailable)

The disk had 69 GB free. The other fifteen were not seen, and so are not explained.

## 2e733128 in turn with efa92482

Zen 3. The generator of 2e733128 drove both, through `--binary` and `--module`, and each ran modules built with its own SDK. The host was quiet for the first seven minutes, and then took up to half of the machine.
No run reported a wrong answer, but those that collapsed or timed out were not checked.

| | efa92482 | 2e733128 |
|---|---|---|
| **`busy-world --seconds 15`:** stolen | 0.06, 10.0, 40.8 | 0.03, 23.6, 46.1 |
| Reply p50 | 5.17, 6.84, 65.3 | 5.06, 9.65, 78.0 |
| Reply p99 | 7.14, 14.6, 593 | 8.21, 179, missed |
| Watcher p99 | 24.6, 28.7, 627 | 43.3, 211, 2,429 |
| Misses | 0, 0, 0 | 0, 0, 25,246 |
| Cores | 8.00, 8.52, 6.53 | 6.22, 7.19, 7.80 |
| The world's thread, µs | 11.2, 13.5, 19.9 | 10.9, 14.5, 17.9 |
| Stages, first run | 121, 54, 12, 33, 29; 114 | 84, 41, 7, 29, 11; 87 |
| **`capacity --players 15000 --seconds 15`:** stolen | 0.03, 13.5, 24.3 | 0.01, 32.2, 28.7 |
| First run: reply p99, p99.9, watcher p99, stall | 48.9, 60.9, 559, 11.3 | 6.11, 8.23, 45.0, 7.25 |
| Its cores, thread's µs and entry in s | 10.1, 7.17, 6.2 | 22.0, 5.54, 6.0 |
| Its stages, polling included | 33, 15, 4, 33, 19; 89 | 56, 9, 3, 17, 12; 89 |
| The other two | Collapsed at entry | One collapsed at entry, and one with 65% answered |
| **`transfer --no-peers --seconds 8`:** stolen | 0.01, 4.5, 4.7 | 0.00, 13.2, 8.7 |
| Thousands a second, 2,560 in flight | 429, 324, 313 | 526, 178, 309 |
| Their p99 | 10.7, 14.5, 22.3 | 7.16, 39.1, 18.6 |
| At the best depth with no refusal | 429, 324, 331 | 728, 362, 417 |
| Stages, first run | 2.7, 4.1, 0.8, 7.0, 1.2; 2.9 | 1.6, 1.6, 0.6, 3.6, 0.6; 2.3 |
| **`failover --repeats 1 --faults kill,pause,cut,stall --gb 0.2 --seconds 3`:** stolen | 0.05, 23.7, 22.4 | 1.95, 27.2, 25.1 |
| Gap, primary killed | 382, 434, 696 | 533, 386, 845 |
| Paused | 339, 2,703, 364 | 322, missed, missed |
| Cut off | 461, 464, 974 | 400, missed, 519 |
| Stalled | 522, 1,171, 1,365 | 248, 1,569, 3,518 |
| Gap, replica killed | 301, 738, 913 | 275, 1,478, 2,443 |
| Paused | 285, 1,454, 1,389 | 284, missed, missed |
| Cut off | 284, 1,369, 1,531 | 257, 1,565, 1,928 |
| Stalled | 307, 3,230, 789 | 66, missed, 107 |
| Misses | 0, 0, 0 | 0, 14,008, 3,274 |
| Views reloaded | 413, 4,218, 1,702 | 0, 301, 1 |
| **`fleet --seconds 15 --no-idle-cost`:** stolen | About 51 | About 33 |
| Result | Timed out at 260 s, after the kill | The players could not enter in 31 s |

`capacity --players 20000 --seconds 15` collapsed at entry on 2e733128, with 29.7% stolen.

When starved, this release refused calls as `overloaded` in three runs, where efa92482 only answered late. It also lost 3 to 5 points more to the host in each, so the runs suggest a difference and do not prove one.

## 2e733128 in turn with the baseline

Zen 3, mostly quiet. No run had a wrong answer, and only the launch night had a miss.
[The baseline](baseline.md), 7be4f71a, ran under its own generator. That does not report stolen time, so its share is the host's count of waiting over 32 cores' time.

| `busy-world --seconds 15` | Baseline | 2e733128 |
|---|---|---|
| Stolen | 0.16, 0.07, 0.10 | 0.18, 2.41, 0.07 |
| Reply p50 | 5.34, 5.34, 5.32 | 5.20, 5.49, 5.16 |
| Reply p99 | 17.8, 10.8, 10.9 | 7.70, 9.28, 6.90 |
| Reply p99.9 | 73.5, 14.8, 15.1 | 10.9, 12.7, 10.7 |
| Watcher p99 | 34.0, 20.7, 20.4 | 43.6, 43.4, 43.4 |
| Cores | 9.47, 9.48, 9.38 | 6.83, 7.06, 6.68 |
| Stages, last run | | 92, 43, 8, 30, 21; 97 |

The rest are of 2e733128 alone.

| Command | Seed | Stolen | Result | Stages |
|---|---|---|---|---|
| `capacity --players 15000 --seconds 15` | 4030989639 | 0.17 | Holds. Reply p99 7.16, p99.9 9.35; watcher p99 45.3; the thread 6.94 µs; 21.9 cores | 64, 11, 3, 20, 14; 89 |
| The same | 3422084780 | 2.14 | Reply p99 16.3, p99.9 29.9; watcher p99 48.3; 7.63 µs; 21.4 cores | 70, 11, 3, 23, 15; 88 |
| `capacity --players 20000 --seconds 15` | 209833927 | 0.80 | Entry in 8.1 s; 120,001 actions a second. Reply p50 6.68, p99 24.1, p99.9 44.1; watcher p99 51.2; 7.5 µs; 22.0 cores | 70, 9, 3, 22, 14; 66 |
| `transfer --no-peers --seconds 8` | 1791026272 | 0.01 | 513,018 a second, p99 7.46; at best 703,798 | 1.8, 1.7, 0.7, 3.9, 0.7; 2.6 |
| The same | 977719900 | 0.04 | 491,579 a second, p99 8.19; at best 617,143 | 2.0, 1.9, 0.8, 4.2, 0.8; 2.9 |
| `fleet --seconds 15 --no-idle-cost` | 2283214536 | 0.10 | 18.3 cores; 15.2 GB; the worst world's p99 33.7. Gap 2,664; repair 36.0 s, with a p99 of 204; no world moved twice | |
| The same | 3708079605 | 0.04 | 18.3 cores; 14.1 GB; 39.7. Gap 486; repair 34.1 s, with a p99 of 60.8; no world moved twice | |
| `launch-night --load 0.5` | 2834113022 | 0.10 | When calm: 35,378 actions a second on 14.3 cores (9.1 at a quarter load) and 15.0 GB; the worst world's p99 30.9; watchers' 39.7; a match's entry 233. Rollout 12.5 s. In the faults: p99 1,013; worst gap 5,205; 489 misses, mostly `overloaded`. Nothing lost or duplicated, and no operator's command | |
| `crowd --seconds 15` | 3324967592 | 0.04 | The crowd's watcher p99 44.5; the others' reply p99 7.22; 7.4 cores | 127, 41, 8, 28, 8; 123 |
| `groups --seconds 15` | 4267814805 | 0.09 | Reply p99 7.15; watcher p99 44.5; 48.5 watchers an action; 6.9 cores | 95, 43, 8, 34, 23; 97 |
| `small-world --seconds 10` | 3889791688 | 0.02 | Reply p99 5.70; watcher p99 7.11; 3.3 cores | 545, 286, 72, 101, 6; 588 |
| `transfer --no-peers --seconds 8 --in-flight 2560 --language typescript` | | | Did not start, because the fresh checkout had no esbuild | |

### Where the processors go at 20,000 players

`perf record -a -e cpu-clock -F 199` ran for 3 s of that run's warm-up. These are shares of all 32 cores, in percent, polling included.

| Gateways | Generator | Executors | Views | Replicators | Background jobs | Logs | Idle |
|---|---|---|---|---|---|---|---|
| 37.4 | 25.0 | 9.4 | 9.4 | 8.5 | 3.1 | 0.7 | 5.9 |

The kernel had 46% of the samples, idle time included. The largest functions were a method of the reactor's `Handle` (12.9%), `pool::spin` (6.0%) and the generator's loop (5.8%).
So the machine is 94% occupied, but up to a quarter of it may be polling, and this does not show that it has run out of cores. The world's thread had work for 90% of the time, against 62 to 69% at 15,000, which makes it the likelier limit.

## Not measured

- `fleet` has two quiet runs, and none of efa92482 beside them. `failover` has no quiet run of this release. efa92482 has one quiet run of each other comparison.
- `idle-fleet` never finished at its full size.
- `thinkers`, `rush`, `crossing`, `large-module`, TypeScript's two and the peers keep their earlier figures.
- No commit after 2e733128 was timed.
