# The figures at 68209f9b

Every run of `68209f9b`, beside `d9a939e4`. None that ended had a wrong answer. A fleet of half size became much cheaper and quicker.
The busy world and transfers hardly changed. 15,000 players, `boxes` and `rankings` miss.

## The method and the machine

The nodes and the players shared one otherwise idle virtual machine, with 32 AMD EPYC cores and 128 GiB. Its host had other tenants. Every flush lasted at least 2 ms.
Each commit was built with `./x build --bin reprise-bench`, which only at `68209f9b` is [guided by a profile](../decisions/guided-build.md).
They ran in turn, the older first, for three rounds, with none for warming up. Every run had new nodes and a fresh seed.
Each commit used its own load generator, and the newer one is [leaner](../decisions/lean-generator.md), so this is not a comparison of the nodes alone. A turn was:

    timeout 95 reprise-bench busy-world --gb 0.2 --seconds 10 --json
    timeout 60 reprise-bench transfer --no-peers --in-flight 2560 --seconds 5 --json
    REPRISE_REPAIR_GRACE_MS=1500 timeout 130 reprise-bench fleet --worlds 200 --players 500 --seconds 8 --json

Each cell has the three rounds in order. A figure is in brackets if the host stole over 0.5% of the processors' time, and such a latency counts neither way.
Of the lines that a run printed about its troubles, only the first two were kept.

## The busy world

The first run of `d9a939e4` timed out with no figures, and its last line was "Starting 3 nodes". A first run also builds the module, which is the likely cause:
the newer commit's took 80 s, and all later ones about 40.

| | `d9a939e4` | `68209f9b` |
|---|---|---|
| Stolen, % | -, 0.65, 0.07 | 6.97, 0.27, 0.24 |
| Actions a second | -, (29,960), 30,106 | (30,025), 29,964, 30,034 |
| Misses, of calls or of watchers | -, (0), 0 | (0), 0, 0 |
| Reply p50, ms | -, (5.34), 5.25 | (6.41), 5.46, 5.45 |
| Reply p99, ms | -, (18.02), 6.67 | (28.42), 7.46, 7.14 |
| Reply p99.9, ms | -, (35.01), 8.79 | (71.36), 9.90, 9.06 |
| Watcher p99, ms | -, (28.61), 24.54 | (40.10), 26.26, 26.27 |
| Longest stall, ms | -, (10.03), 5.30 | (30.66), 6.92, 4.98 |
| Watchers of an action | -, (54.2), 53.8 | (54.6), 53.1, 54.5 |
| Bytes a second to a player | -, (8,388), 8,378 | (8,422), 8,231, 8,418 |
| Cores, all three nodes | -, (7.88), 7.65 | (7.84), 7.47, 7.62 |
| Memory, GB | -, (2.43), 2.47 | (2.44), 2.40, 2.37 |
| The world's thread, µs an action | -, (11.66), 11.05 | (12.52), 11.16, 11.16 |
| The generator's cores | -, (4.20), 4.08 | (4.36), 4.12, 4.13 |
| Its lag at the p99, ms | -, (0.73), 0.53 | (2.27), 0.55, 0.55 |
| Seed | -, 3500686939, 760944402 | 2593023924, 2075617356, 157628693 |

Against the older commit's only run that counts, the newer is slower by 0.2 ms at the p50, 0.5 to 0.8 ms at the p99, and 1.7 ms for watchers. That may be a real cost, but one run does not prove it.

## Transfers

| | `d9a939e4` | `68209f9b` |
|---|---|---|
| Stolen, % | 0.35, 0.10, 0.01 | 0.48, 0.03, 0.03 |
| Transfers a second | 391,065, 425,900, 455,095 | 432,209, 442,091, 455,312 |
| Misses | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 6.38, 5.90, 5.56 | 5.80, 5.62, 5.53 |
| p99, ms | 10.74, 9.69, 8.92 | 9.12, 11.02, 8.47 |
| Cores, all three nodes | 7.11, 6.96, 6.77 | 6.81, 6.85, 6.79 |
| The world's thread, µs a transfer | 2.12, 1.71, 1.50 | 2.02, 1.96, 1.75 |
| Seed | 3834640498, 2596679800, 2371546390 | 653983328, 2650883169, 3923139048 |

The newer medians of the rate and of the thread's time lie within the older ranges, so neither a gain nor a loss is shown.

## The fleet at half size

It had 200 worlds and 2,724 players on 12 nodes.

| | `d9a939e4` | `68209f9b` |
|---|---|---|
| Stolen, % | 2.18, 1.90, 0.30 | 4.58, 0.04, 0.16 |
| Actions a second | (16,394), (16,329), 16,260 | (16,341), 16,314, 16,372 |
| Misses, before or after the loss | (0), (0), 0 | (0), 0, 0 |
| Reply p50, ms | (11.98), (13.11), 9.61 | (12.20), 7.48, 7.81 |
| Reply p99, ms | (48.64), (57.66), 36.61 | (29.50), 11.16, 11.71 |
| The worst world's, ms | (88.90), (82.82), 49.92 | (39.78), 12.16, 13.16 |
| The generator's lag at the p99, ms | (6.31), (8.22), 4.82 | (3.31), 0.75, 0.79 |
| Cores | (19.10), (18.24), 19.12 | (13.61), 10.51, 11.44 |
| Memory, GB | (23.64), (22.70), 22.62 | (8.60), 9.36, 8.88 |
| Memory over rows | Not reported | (4.65), 5.09, 4.81 |
| An idle copy, MB | (1.62), (1.84), 2.09 | (0.87), 0.87, 0.85 |
| An idle copy, % of a core | (0.027), (0.060), 0.023 | **(0.090), 0.078, 0.071** |
| The gap at the loss, ms | (447), (568), 224 | (435), 98, 238 |
| Three copies again in, s | (4.65), (4.74), 3.24 | (3.00), 2.68, 2.40 |
| Reply p99 meanwhile, ms | (126), (193), 86 | (157), 51, 95 |
| Most moves of a world | Not reported | (1), 1, 1 |
| Seed | 3456471825, 1654958020, 2435301429 | 824671801, 1580329160, 35421672 |

An idle copy's processor time is higher in every run of the newer commit: three times the older one's, in the runs that count. The cause was not sought.
The newer nodes moved players to one with more room at least 480, 288 and 409 times, and the older at least 61 times in the third round. In its first two, at least 23 and 84 left a node that had gone silent.

## One run each, of `68209f9b` alone

    reprise-bench capacity --players 15000 --gb 0.2 --seconds 10 --json
    reprise-bench rankings --gb 0.1 --seconds 20 --json
    reprise-bench boxes --gb 0.1 --seconds 10 --json

| | `capacity` | `rankings` | `boxes` |
|---|---|---|---|
| Stolen, % | 1.52 | 0.05 | 1.14 |
| Everyone had entered in, s | (6.91) | 5.02 | (3.84) |
| Actions a second | (88,973) | 29,948 | (44,147) |
| Misses | **(9,907)** | 0 | **(8,781)** |
| Calls refused as `overloaded`, in the whole run | (29,065) | 0 while measured | (12,248) |
| Reply p50; p99, ms | (36.74; over 1% missed) | 5.42; 20.26 | (43.90; over 1% missed) |
| Watcher p99, ms; watchers' misses | (234.11; 0) | 26.88; 0 | (104.06; 0) |
| Longest stall, ms | (11.01) | 20.59 | (13.68) |
| Watchers of an action | (53.7) | 48.8 | (50.5) |
| Bytes a second to a player | (8,293) | 26,886 | (8,624) |
| Cores; memory, GB | (15.58; 3.61) | 8.01; 2.34 | (14.68; 2.47) |
| The world's thread, µs an action | (9.55) | 11.65 | (9.50) |
| The generator's cores; its lag at the p99, ms | (9.41; 8.03) | 4.21; 0.53 | (7.16; 0.83) |
| Seed | 1854755028 | 1586013856 | 3166905238 |

15,000 players and `boxes` both enter, and neither held. Time was stolen from both, and neither was repeated. `boxes` dropped no client, and moved players at least 544 times.

In `rankings`, the reply p99 is of the whole run but for the 3 s after the kill, and the other timings are of the calm before the job. The job took 25.1 s, with a reply p99 of 21.18 ms, and of 242.18 ms in those 3 s.
No call was refused, where [264,816 had been](../decisions/paced-lanes.md). But while 1,231 views resumed, **488 were reloaded, and 488 players missed events**, where 4 had. Both should be none.
Its watchers fell just short of the 50 that define the workload.

## Processor time in each stage

These are µs for each action, at `68209f9b`. The second run's figure for views is a third of the others', and is unexplained.

| | Gateway | Replicator | Log | Executor | Views | Generator |
|---|---|---|---|---|---|---|
| `busy-world`, first (stolen) | 132.9 | 42.8 | 13.1 | 35.2 | 31.0 | 145.1 |
| Second | 124.7 | 46.1 | 12.0 | 31.8 | 9.2 | 137.4 |
| Third | 125.9 | 46.3 | 12.7 | 32.8 | 29.1 | 137.6 |
| `capacity` (stolen) | 106.4 | 12.5 | 3.9 | 28.5 | 19.5 | 105.8 |
| `rankings` | 131.0 | 44.6 | 11.9 | 35.1 | 36.3 | 140.7 |
| `boxes` (stolen) | 153.6 | 31.1 | 8.7 | 67.8 | 67.6 | 162.2 |

## What did not run

No scenario ran at its full size and length. No peer, no module in TypeScript and no other scenario ran.
