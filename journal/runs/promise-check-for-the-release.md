# The promise check for the release

*This describes [work that was never released](../decisions/unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

At 943eb2ae, no client was given a wrong answer, and no acknowledged call was lost or doubled. Calls were refused or late in the benchmarks, and two of those never began.
**Nothing that was merged after that commit is covered.**

The checker wrote none of the code. The build was a release build without LTO or a profile, on 32 shared cores, at load averages of 30 to 215. Each run had at most about two minutes of faults.
The two recorders are those of [the last check](promise-check-at-20722a13.md), and are not in the repository.

## What held

| Promises | Checked by |
|---|---|
| The ten guarantees, FLT-1, UPG-1 | The fault test at seeds 88011 to 88017: plain, `--operator`, `--fleet` with batching, `--machines`, `--matches`, `--lives` and TypeScript |
| TOOL-10, but for its errors | The same test's TypeScript module |
| DUR-2, ORD-1, 2 and 4 to 8, RUN-4, 5, 7 and 8, RUN-15 as to SQL, TIME-1 and 4, UPG-4 | 25,090 acknowledged calls on five nodes, through eleven kinds of fault |
| OUT-1, 2 and 4 to 8, OUT-12 as to one outcome, FLT-17 to 19, BAK-10, LIVE-2, 14 and 24 | That record's 3,279 messages, 985 HTTP calls, 1,116 webhooks and 40 matches, its sleeping worlds, and a restore of them all |
| VIEW-1, 2, 4, 6, 9 to 11 and 18, SEC-12 as to accounts | 87,706 updates, through 1,375 epochs and 5,471 connections |
| FLT-22, as to loss alone | `launch-night` with 100 worlds and 588 players, through a rollout, a lost zone and a reboot |
| Right answers through failover under load | `failover` with 9,000 players and eight cores a node: 2.7 million actions and five faults |
| Right answers under overload, and its end | `overload` at 2.3 times the peak: 4.8 million actions, and recovery in 1 s. That is too coarse for LIVE-19's half second |

The checks can fail. A lost item, a lost event and a wrong view were each caught when planted in the first record. The record of views failed with three errors planted together.

## What failed

| Run | What happened | Why |
|---|---|---|
| `failover` and `overload`, beside all the other runs | Their 5,000 players did not all enter | The load average was over 200. With priority and more cores, and with other seeds, all entered. That points to starvation |
| `launch-night`, at that load | 16,598 misses, one missed crossing, and a gap of 11.7 s | Presumably starvation, since the p99 was 511 ms before any fault. It does not show that play goes on promptly without a zone |
| `failover` with 9,000 players | 2,522 calls were refused as `overloaded`, and the gap after the primary's pause is off the scale. Views were current in 2.3 s | Not diagnosed |
| Both recorders, at first | Their socket clients did not start, and one check passed with no clients | The check's own fault: a library had moved. That check now demands traffic |

## What nothing checked

- Failover with reserved cores. No node's thread was seen to hold a core of its own during that run.
- Of the new promises, RUN-20, VIEW-21 and 22, LIVE-25 and 26, FLT-21, UPG-12, SEC-21 and 22, and OUT-9 to 11 and 13. No check here was aimed at them.
- Imports, quotas, poison inputs, corrupted memory, the scheduler's shares, TLS, rotation, visibility rules and most other promises of security.
- Real power cuts, separate machines, large worlds, old releases' data, PostgreSQL's protocol, the C# client, S3, time travel and the tools.
