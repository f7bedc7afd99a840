# The figures at revision 6

Every run of `2b50d855`, which has revision 6 and modules in TypeScript, beside `efa92482`, which has neither.

No run had a wrong answer, and no run in Rust had a miss. The bank in TypeScript refused calls in five runs of six.
The host was busy, so only one run of `efa92482` counts in each scenario, and that is too few to settle a small difference.

## The method and the machine

Three nodes and the players shared one otherwise idle virtual machine: 32 AMD EPYC cores, 128 GiB, Linux 6.18 and Rust 1.95. Its host had other tenants. Every flush lasted at least 2 ms.

Each commit was built with `./x build --bin reprise-bench`, after `npm ci` for `2b50d855`. A tiny run of each scenario then built the modules; its figures were not kept.
The commits ran in turn, the older first, for three rounds, with no round for warming up. Every run had new nodes and a fresh seed, and each commit used its own load generator. A turn was:

    ./x bench busy-world --seconds 20 --json
    ./x bench transfer --no-peers --in-flight 2560 --seconds 6 --json

`2b50d855` went on with:

    ./x bench transfer --language typescript --no-peers --in-flight 2560 --seconds 6 --json
    ./x bench transfer --language typescript --no-peers --in-flight 10240 --seconds 6 --json
    ./x bench busy-world --language typescript --players 2500 --gb 0.2 --seconds 12 --json

Each cell has the three rounds in order. A figure is in brackets if the host stole over 0.5% of the processors' time during its run, and such a latency counts neither way.
That was so in 10 runs of 21. The reports have no separate count of refusals: a refusal in the measured stretch is a miss.

## The busy world in Rust

It had 5,000 players and 1 GB, and was measured for 20 s after a warm-up of 10 s.

| | `efa92482` | `2b50d855` |
|---|---|---|
| Stolen, % | 0.12, 33.4, 6.61 | 0.14, 9.08, 6.55 |
| Actions a second | 29,953, (29,985), (29,994) | 29,912, (30,026), (30,025) |
| Misses | 0, (0), (0) | 0, (0), (0) |
| Reply p50, ms | 5.34, (44.03), (6.11) | 5.35, (7.46), (5.87) |
| Reply p99, ms | 7.52, (139.78), (39.90) | 7.68, (17.30), (29.49) |
| Reply p99.9, ms | 11.12, (198.40), (55.10) | 11.34, (22.34), (42.75) |
| Watcher p99, ms | 24.56, (182.91), (53.86) | 24.62, (32.02), (44.29) |
| Longest stall, ms | 10.05, (44.85), (28.01) | 10.55, (13.49), (21.45) |
| Cores, all three nodes | 8.22, (7.10), (8.68) | 8.51, (9.18), (8.82) |
| The world's thread, µs an action | 11.66, (19.37), (13.75) | 11.79, (14.04), (13.27) |
| Seed | 3097244082, 1190265983, 1595703792 | 2272414454, 1861309320, 1306088661 |

In the one round that counts, the two are alike. The newer commit's reply p99 is 2% longer, and it takes 3.5% more cores and 1% more of the world's thread.
With a third of the time stolen, players of `efa92482` left a node that had gone silent at least seven times, and still missed nothing.

## Transfers in Rust

There were 2,560 calls in flight, measured for 6 s after a warm-up of 3 s.

| | `efa92482` | `2b50d855` |
|---|---|---|
| Stolen, % | 0.01, 4.89, 5.62 | 0.03, 0.27, 0.04 |
| Transfers a second | 433,929, (298,342), (299,270) | 416,871, 395,611, 405,024 |
| Misses | 0, (0), (0) | 0, 0, 0 |
| p99, ms | 9.14, (14.32), (15.58) | 9.57, 9.62, 9.62 |
| Cores, all three nodes | 6.76, (6.60), (6.46) | 7.00, 7.14, 7.08 |
| The world's thread, µs a transfer | 1.74, (2.40), (2.40) | 1.87, 2.01, 1.97 |
| Seed | 2163245765, 1495720184, 1538384249 | 3960521940, 943963144, 950607962 |

All three runs of the newer commit are slower than the older one's only run that counts, by 4 to 9%, and take 7 to 16% more of the thread for each transfer.
That may be a real cost, but one run does not prove it. The older commit's lower median comes with stolen time, and shows no gain.
Neither commit reached the 450,000 to 600,000 a second that the manual quoted at `2b50d855`.

## Transfers in TypeScript

These are of `2b50d855` alone. A throughput counts only with no refusal.

| | 2,560 in flight | 10,240 in flight |
|---|---|---|
| Stolen, % | 0.08, 4.68, 0.12 | 0.05, 4.35, 0.22 |
| Transfers committed a second | 232,024, (187,764), 246,641 | 251,298, (193,713), 241,691 |
| Calls refused | 0, (67,429), 513,291 | 1,840,500, (832,009), 3,503,891 |
| p99, ms | 50.53, (a miss), a miss | a miss, (a miss), a miss |
| Cores, all three nodes | 6.21, (5.87), 5.99 | 6.10, (5.93), 6.27 |
| The world's thread, µs a transfer | 4.22, (5.32), 4.05 | 3.97, (5.13), 4.11 |
| Seed | 643466319, 1486465060, 3507277842 | 1045850472, 3411900586, 4076570529 |

"A miss" means that over 1% of the calls were refused, so the p99 is not the time of any answer.

Only one throughput counts: 232,024 a second, which is 56% of Rust's in the same round. Stolen time does not explain the refusals, since three of the five runs that had them lost under 0.25%.
The world's thread was busy for 98% of the time or more in all six runs, so more calls in flight gained little. The reason given for the refusals was not recorded, and no depth under 2,560 was tried.

## The busy world in TypeScript

This is of `2b50d855` alone. It had 2,500 players and 0.2 GB, and was measured for 12 s after a warm-up of 10 s.

| | Each run |
|---|---|
| Stolen, % | 11.4, 0.27, 17.36 |
| Actions a second | (15,002), 15,002, (15,004) |
| Misses | (0), 0, (0) |
| Reply p50, ms | (7.62), 5.44, (10.26) |
| Reply p99, ms | (40.70), 9.87, (29.70) |
| Reply p99.9, ms | (49.98), 43.30, (39.62) |
| Watcher p99, ms | (59.74), 22.83, (38.78) |
| Longest stall, ms | (28.54), 40.27, (19.56) |
| Cores, all three nodes | (6.47), 6.41, (7.78) |
| The world's thread, µs an action | (37.16), 33.71, (37.48) |
| Seed | 3484996358, 670444245, 1831992100 |

The one run that counts is within the limits of `capacity`, but only just: they are 10 ms for the p99 and 50 ms for the p99.9.
An action takes nearly three times as much of the thread as in Rust, though the two worlds differ in size.
In the third run, 472 calls were refused as `overloaded` outside the measured stretch, and players were moved to a node with more room at least 810 times.

## What did not run

The runs that lost time to the host were not repeated, for want of time. No peer and no other scenario ran.
