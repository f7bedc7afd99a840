# Other shapes of game, at 426de64a

*This describes [work that was never released](../decisions/unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

These are single runs of a full release build, on an idle 32-core EPYC virtual machine. None had a wrong answer.
A figure in brackets counts neither way, since the host stole over 0.5%. **No design was tried after these runs.** The links have the earlier ones.

| Scenario | Result | Target |
|---|---|---|
| `timers` | Reply p99 11.9 ms; a tick 8.4 ms late; the burst in 1.4 s | Holds, though [two of three earlier runs](../decisions/fair-queueing.md#on-real-nodes) did not |
| [`runaway`](../decisions/fair-queueing.md#the-onset-again) | The others' p99 is 134 ms while every gather loops, and 27.5 ms under loops of 10 ms | **Misses** 15 |
| [`rankings`](../decisions/dividing-views.md) | Reply p99 (20.1) ms. No refusal, reload or missed event | 15 |
| [`boxes`](../decisions/dividing-views.md) | Reply p99 (15.2) ms; watcher p99 (50.0) ms | 10; 50 |
| [`crowd --boxes`](../decisions/paced-lanes.md) | Their watcher p99 (55) ms; the others' reply p99 (13.4) ms | 150; 10 |
| [`heavy-calls`](../decisions/measured-replay.md), at full size | Reply p99.9 41.5 ms; cold start 2.7 s; rebuild 26.9 s; memory 1.75 times the rows; restart 20.8 s | The restart **misses** 15, and has no profile |
| `hostile` | No refusal or breach; memory 1.12 times; the others' p99 26.7 ms, under `names` | It was 11.7 ms at efa92482 |

## Profiles

Each is 3 s of all three nodes, with 0.05 GB, on 16 cores of a busy machine. The figures are percentages of all samples.
`boxes` and `crowd --boxes` need about 17 cores, so they were overloaded there and missed 2,531 and 61,758 calls. Their profiles show that state, and not the idle machine's.

| | Gateways | View actors | Lanes | Executors | Replicators | Jobs | Our costliest functions |
|---|---|---|---|---|---|---|---|
| `rankings` | 45 | 17 | | 16 | 15 | 1 | `share_changes` 4.6; `ChangeLog::write_to` 3.5 |
| `boxes` | 43 | 19 | 13 | 12 | 7 | | `follow_table` 3.3; `Boxes::search` 3.2 |
| `crowd --boxes` | 27 | 17 | 22 | 7 | 5 | 18 | `follow_table` 3.4; `Entries::row` 2.7; `RowsHash::add` 2.3 |

All three are flat, so no one function offers the quarter or third that the targets need. They show processor time, and not where a slow reply waits.

## Fog's missing steps

With 2,000 players [Fog](../decisions/kept-sets-and-lists.md) made 180,515 steps of an expected 180,000, so the expectation is right.
With 5,000 it made 395,802 of 450,000. Each executor then ran for 36% of the time and waited for a core for 21%, and under one core was idle.

By reading, `next_due` skips a period only for a timer that is over a second late, as the manual says. And while changes queue, `Headroom` holds a backlog of timers to as little as a quarter of the thread.
So the likely cause is that 50,000 timers a second were slowed until they were over a second late. We did not measure their lateness, and saw no metric that would show a studio this.

## Memory in `hostile`

The ratio is of a base that depends on the world's size. The run that gave 4.6 had 100 to 200 players. With 200 we got 3.1, and at full size it is 1.12.
In our run it rose to 1.5 under `names` and to 2.8 under `floats`, and then stayed level. So the compiler, which we had suspected, is not the cause.
Six more runs, of those attacks and `join`, alone and together, and of calm play, gave at most 1.16. **The rise comes only sometimes, and its cause is not known.**

## Not explained

- **`runaway`'s 134 ms.** By calculation the onset logs about 36 loops, or 90 ms, which would give a p99 near 20 ms over 10 s. Reporting a slow entry at once has not brought it near that. [The cause was found later](../decisions/onset-of-loops.md).
  Under loops of 10 ms, 14 or 15 ran, at about 24 real ms each. That is over 3% of the stretch, so the p99 is one loop. Nine of them are the evidence for the quarantine.
- **Waits of 6 to 10 s,** which were seen when 20,000 players overloaded one world. We guessed that guests on probation shared their address's window.
  That was wrong: loopback is a trusted network, so each has an account. But a wait for one's own window never counts towards a refusal, which is the next place to look.
