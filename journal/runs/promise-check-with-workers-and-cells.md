# The promise check with workers and cells

No acknowledged call was lost or doubled, and no client was shown a wrong row. **One promise was broken:** a position went down after a restore from the last release's archive. That is [B7001](../bugs/backups/B7001-position-after-an-older-archive.md), and it is fixed.

- A load of a view can be dated later than its position. That stayed, and TIME-17 was changed to say so. [It has since been fixed](../bugs/queries/K8-9-sample-has-a-later-time.md).
- Three runs missed on starved cores. Each held when its seed was played once more on cores of its own.
- LIVE-20 promises less than before: see [the list](#the-list).

The checker wrote none of the code, but for B7001's fix, which nobody else has read. The machine's 32 cores were shared, at loads of 100 to 400. *Reserved* runs shared eight cores of their own, up to five at a time.

| Build | Is | The replicator's workers |
|---|---|---|
| A | 2d4556972 | Four, with a thread for every event. The fault test takes 7, 1, 4 and 2 in turn |
| B | 824657ee4 | The same |
| C | 4fd06a02d, with the second readers' 2bd43ec11, a2070d8bd, 7fd52cc36, 07b9f0159 and 92ca2ba9d, and B7001's fix | None, which is now the default. The rolling upgrade has four, and the fault test none to seven |
| D | The code of 7fac20afd, which has all of those | As A, and the fault test has none to seven |

## Prediction and the new live queries

No recorder had these, so `tests/known-bugs/core-5` is new. Six players of the real TypeScript client predict their calls in each world, with timestamps on.
Each watches about twelve of 18 queries, and a changing one of four more: boxes that follow a row, joins, `NOT EXISTS`, ranks, limits, totals and `EVERY`, under three visibility rules. They also run reports.
The module notes each transaction. The checker replays those into SQLite, which answers every query as that player at that position. A quarter of the updates are compared so, and all of them for events.
Nodes are killed, paused, wiped and made to stutter. Zones are lost and cut off, all lose power, and one dies behind a capped network.

| Build, cores | Seed | Nodes, worlds | Calls | Results compared | Verdict |
|---|---|---|---|---|---|
| A, shared | 92001 | 6, 6 | 10,458 | 118,186 | **Liveness, and one timestamp** |
| A, reserved | 92001 | 6, 6 | 22,099 | 204,737 | Held |
| A, reserved | 92011, `hot` | 3, 1 | 6,351 | 34,999 | Held |
| B, reserved | 92021 | 3, 2 | 6,069 | 56,901 | Held |
| B, reserved | 92022, `hot` | 3, 1 | 9,068 | 56,766 | Held |
| C, reserved | 92041 | 5, 3 | 9,059 | 87,835 | Held |
| D, reserved | 92051 | 4, 2 | 4,859 | 53,999 | Held |

**The liveness miss** was at a load of 330. A wiped node was seated in 4 s, and then took 35 more to load its worlds. Compiling the TypeScript engine is the likely cause.

**The timestamp.** A view that was loaded at position 62 had the time of position 64, 87 ms later, since the gateway dates a load as it ends. It was one of 10,123. The manual had promised nothing exact.
The checker's bound now allows it for loads alone, so the later runs could not show it again. Its first draft also wanted each update to have the time of its position, where the design gives that of the view's last change.

A run of B on shared cores is left out, since its first fault came before its players were in. The script now waits for them.

## The fault test

| Build, cores | Kind | Seed | Calls | Episodes | Longest wait | Verdict |
|---|---|---|---|---|---|---|
| A, reserved | `--operator --matches` | 92002 | 83,624 | 10 | 27.9 s | Held |
| A, reserved | `--fleet --matches` | 92003 | 133,728 | 6 | 18.2 s | Held |
| A, reserved | `--only squeeze`, always batching | 92007 | 84,025 | 15 | 12.4 s | Held |
| B, shared | `--operator --matches` | 92022 | 60,270 | 5 | 21.7 s | Held |
| B, reserved | The same, always batching | 92012 | 93,819 | 11 | 10.2 s | Held |
| B, reserved | `--machines` | 92016 | 106,830 | 13 | 5.8 s | Held |
| B, reserved | `--lives` | 92014 | 6,918 | 9 | 4.6 s | Held |
| C, reserved | `--operator --matches` | 92042 | 84,998 | 11 | 9.5 s | Held |
| C, reserved | `--only squeeze` | 92047 | 78,565 | 13 | 5.9 s | Held |
| D, reserved | `--operator --matches` | 92052 | 64,198 | 9 | 9.5 s | Held |
| D, reserved | `--only squeeze` | 92057 | 62,114 | 10 | 5.6 s | Held |
| D, shared | `--fleet` | 92053 | 43,155 | 1 | 33 s | **Liveness** |
| D, reserved, alone | The same | 92053 | 43,600 | 7 | 7.1 s | Held |

**That miss** was at a load of about 160. The cluster took 44 s to reach its first fault, against 9, and gateways were still refusing calls as overloaded 30 s after it. Every check of safety held. The last release was not starved alike.

One more was stopped before its first fault, while it was still building its modules.

## The recorders, and the last release

| Build, cores | Scene | Seed | Calls | Verdict |
|---|---|---|---|---|
| A, shared | `storm.py`, five nodes, `sleep archive`, always batching | 92101 | 1,841 | Held |
| B, shared | `post.py`, four nodes | 92105 | 1,715 | Held |
| B, shared | `sleepers.py`, four nodes, `rolling` from f116f0ee | 92102 | 423, and 24 matches | Held |
| A, shared | `rolling.py`, three nodes, `archive`, from f116f0ee | 92123 | 32,013 | Held |
| B, shared | `rolling.py`, six nodes | 92124 | 20,320 | **UPG-8** |
| C, reserved | The same | 92124 | 31,703 | Held |

**In that miss, 7 of 8,553 calls were refused as overloaded,** 2 s after a voter had restarted, at a load of about 280. Six more had been refused so before the upgrade began, when every node was f116f0ee.
The repeat changed both the cores and the build, so it does not say which mattered.

**The checks can fail.** The new checker caught all 14 spoilt copies of a record, `sleepers.py` all 20, and `post.py` all 9. The check of restores found B7001, and faults in f116f0ee's own restores.

## Restores

This is the outside check that [the last one](outside-check-of-restores-by-record.md) still owed, with `restore_histories.py` unchanged. All ran on shared cores.

| Build | Seeds | With no fault |
|---|---|---|
| A | 9201 to 9203 | 3 of 3 |
| B | 9211 to 9214 | 4 of 4 |
| B | 9215, `upgrade busy lag cut`, 24 steps | **B7001** |
| C | 9215, 9221 to 9223 and 9231 to 9233, the same | 7 of 7 |
| C | 9224 to 9226 | 3 of 3 |

The 18 histories had 4,141 coins, 138 restores by name and 65 of all, 53 lost clusters, 80 killed commands and 97 refusals. No coin was lost or doubled. A seed does not fix the timing, so 9215's pass proves little, and B7001 has a directed test.

## The list

VIEW-25, TIME-17 and SEC-23 are new. SEC-23 was not checked here, and a second reader [broke it](../decisions/prediction.md) before it was listed.

| Is weaker | How |
|---|---|
| LIVE-20 | A node that returns without a restart gets no player who has moved in the last minute. Its share is also not owed while the *node* is full, where it was the network |
| TIME-6 | Was weakened for a lagging voter, and is as before since 4fd06a02d |
| VIEW-4 and RUN-13, in practice | A batching node keeps an eighth of the history, so a client that is away for over 3 s is sooner told that it missed events |
| LIVE-4, within its words | A sleeping world's failover takes up to 200 ms longer |
| LIVE-17, within its words | An overrun is relieved after up to 12 ms, where it was 10. Watchers wait up to 40 ms on a half-full node, where it was 16, and up to 200 on a full one |
| The limits | 9,000 worlds are awake at Linux's default `vm.max_map_count`, where the manual said 15,000 |
| The clients' guide | Rows are changed in place in C++, and in C# with `ReuseRows` |

## What was in play

Threads' processor time showed the workers and several shards. A profile of seed 92022, `hot`, had one sample in a scout and three in fetching what one had read, so scouts ran, but little.
The express path and slow pings were on by default, and were not counted. Cells had at most six nodes.

Not covered:

- The slowing of watchers and the shutting of the entrance, which need 200 players on a node. Nor LIVE-19, LIVE-20, LIVE-27, VIEW-24 or `renderTime`.
- Prediction of a module in Rust, or across a publish, a restore or sleep. `budget_left`. The clients in C, C++ and C#.
- f116f0ee's clients and commands, `moult.py`, rewinds within the histories, wrong clocks, TLS, S3 and separate machines.
- The model, `./x planted` and the simulator.
