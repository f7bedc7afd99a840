# What a fleet's worst world waits for

`fleet`'s worst reply p99 was [81 to 107 ms](figures-at-revision-8.md#fleet), where f116f0ee had 51 to 64, and the target is 40. **There are two causes, and neither was changed.**

These are of `fleet --no-idle-cost --seconds 15`, without its loss of a node, on a 32-core EPYC virtual machine that ran nothing else. **Each row is one run.**
The build had no LTO or profile, and had [a trace](../decisions/crowded-failovers-switches.patch). So at 85% of the players it is about as busy as a release build is at 100%, to judge by everyone's p50 and p99.

| Players, % | Played worlds' leads are evened out | Hand-overs; players' moves | Cores | Everyone's p50; p99, ms | **The worst world's p99** | Its players | Stolen, % |
|--:|---|---|--:|---|--:|--:|--:|
| 70 | Yes | 59; 974 | 17.9 | 11; 23 | **41** | 2 | 0.03 |
| 70 | No | 2; 53 | 17.2 | 11; 16 | **18** | 700 | 0.04 |
| 85 | Yes | 54; 1,127 | 18.3 | 13; 48 | **196** | 30 | 0.15 |
| 85 | No | 4; 121 | 18.0 | 14; 45 | **66** | 850 | 0.46 |
| 100 | Yes, with jobs at a lower priority | 144; 2,472 | 18.9 | 24; 150 | **297** | 1,000 | 0.06 |
| 100 | No | 3; 135 | 18.4 | 17; 134 | **332** | 1,000 | 0.08 |

## Leads are evened out while it measures

Since 78b792d41 [the leads of played worlds are evened out by their load](../decisions/cells.md). The worlds' weights are still rising when the measuring begins, so a fifth to a half of the 300 are handed over in those 15 s, and their players follow.
At 70% and 85%, nearly every call of over 60 ms came in the last four seconds, with that burst. In one longer run, the next three stretches of 15 s had 4, 1 and 0 hand-overs. f116f0ee was not run beside these, so that this is the whole difference from it is likely, and not shown.

A hand-over is three flushes in a row where a call is one: the vote, the first entry, and the call again. So it takes a world with a p50 of 11 ms to about 40. In a world of two players, two such calls are the p99.
No timer is in it. On a small fleet, 156 hand-overs in 33 s made no call wait 100 ms. The longer waits come when 48 worlds are handed over in one second on full cores.

**It was left as it is.** A node's load decides how many players a fleet holds, and a zone that returns gets its players by the same rule. Waiting for the weights to settle would only move the burst out of the benchmark's sight.
The design to try is to tolerate a wide gap between nodes that have time to spare. The controller would need to hear each node's pressure, which no report has.

## Twelve nodes and their players fill one machine

At 100%, passes of over 10 ms had run for only a third of their length, and had waited for a core for the rest. A node's pressure read 0 to 4% meanwhile, since it divides its own parts' time by 32 cores that it shares with eleven others.
So these nodes never batch more as the machine fills. Flushes were no part of it: 21 took over 8 ms, and none over 16.

| Tried in one run at 100%, for 15 s each | Cores | Everyone's p99, ms | The worst world's |
|---|--:|--:|--:|
| Jobs at a lower priority | 18.9 | 150 | 297 |
| And shards that split at 45% of a core, not 80% | 20.1 | 370 | 707 |
| And no pressure at all | 20.3 | 557 | 1,031 |
| None of those, last | 19.7 | 263 | 496 |

More threads only add to the queue for cores. Only less processor time helps there, and a node with a machine of its own does not have this wait.
