# The promise check at 20722a13

No client was given a wrong answer, and no acknowledged call was lost or doubled. Progress failed in several earlier runs on a starved machine, and in none at 20722a13.

The checker wrote none of the code. It used the fault test, [its earlier recorder](promise-check-at-ad61fbfd.md), and a new recorder of views, which caught the three errors that were planted in a record.
The commits below were debug builds, with at most a minute of faults, on 32 shared cores.

| Commit | Load average | Fault tests | Records | Verdict |
|---|---|---|---|---|
| dfe7db83 | 140 to 240 | 8 | 5 | No wrong answer. Two fault tests and two records [failed to progress](#what-failed) |
| ee9af95d | 20 to 140 | 1 | 4 | Held. One record lacked its last stage by the script's fault |
| 20722a13 | 30 to 105 | 8 | 6 | Held, apart from one [error of the check's own](#what-failed) |

The eight are the plain test, `--fleet`, `--machines`, `--operator`, `--lives`, `--matches`, forced batching and TypeScript, at seeds 77121 to 77128 and 77141 to 77148.

## What held at 20722a13

| Promises | Checked by |
|---|---|
| The ten guarantees | The fault test |
| DUR-2, ORD-1, 2 and 4 to 8, RUN-1, 4, 5, 7, 8 and 15, TIME-1 and 4, UPG-4 | 38,000 acknowledged calls in the earlier recorder |
| VIEW-1, 2, 4, 6, 9 to 11 and 18 | Every update of chunks, joins, boxes, top lists, ranks, totals and wide rows, with up to 13 watchers moved to other threads |
| DUR-17 and 18, as to loss and recovery | One or two full disks, and a kill while full |
| OUT-1, 2, 4 to 8, FLT-17 to 19, BAK-10, LIVE-2, 14 and 24 | The earlier recorder |
| SEC-10, and SEC-12 as to accounts | Revoked tokens, and 36,000 calls that returned their caller's account |
| UPG-11, for efa92482 | Its nodes were killed under load, and replaced on their folders |

## The twenty wrong views

[One launch night](../decisions/launch-night.md#what-is-left) had views that lacked an offer whose ten seconds had not passed. Either a timer had fired early, or a resumed view had lost a row.

**No view lost a row.** TypeScript clients wrote rows once, changed their views and dropped their sockets. Meanwhile leads were handed over up to 120 times a second, and nodes were paused and killed, in some runs with one core each.
In 13 runs, with 17,000 epochs and 71,000 connections, each of a million updates equalled its queries at its position.
`launch-night` itself had no wrong view through 5,700 hand-overs at 20722a13, with offers that last 30 s. Nor had it through 4,500 on a build from before [the clock's mends](../decisions/world-time.md#delays-that-passed-for-slow-clocks).

**Timers did fire early on that build.** Hand-overs and pauses were not enough. It took a delay on the peers' links that rose to 0.5 s, stayed for six seconds, and was gone when the timers fell due.

| Build | The world's time was behind by | The earliest 10 s timer | Sightings under the benchmark's 9.9 s |
|---|---|---|---|
| Before the mends | 341 ms | 9.810 s | 3 of 7,047 |
| dfe7db83 | 1 ms | 10.005 s | 0 of 4,352 |
| 20722a13 | 1 ms | 10.004 s | 0 of 22,795 |

So the old clock gives that symptom, and the mended one does not. That night's own views cannot be examined again.

## What failed

| Run | What happened | Why |
|---|---|---|
| Seed 77127, batching, at a load of 230 | `liveness`: not every world committed within 10 s of a wipe | Starvation. The two sound nodes kept losing their link. With votes taking 400 ms, they also outbid each other through four epochs in 2 s |
| Seed 77128, TypeScript, beside it | The module was not published in 30 s | Presumably a starved compiler. That was not confirmed |
| Two records of views | 25 of 360 clients, and 2 of 64, were not welcomed in 10 s | The faults began while they connected, at loads of 200 and 165. The second also had delayed links. The other clients' views were right |
| Two small launch nights on earlier builds, whose nodes shared single cores at a load of 275 | One took 31 s to be ready, and missed three matches. The other never finished, and its links still flapped 150 s after the last fault | Starvation. We did not exclude that such churn sustains itself |

Two more failed by the check's own fault. It asked efa92482 for two routes that it lacks. And the module with longer offers had no ferry, so all 50 crossings of that launch night were refused.

## Two changes to the simulator's tests

- 61b5255f judges an SQL write's receipt as it does a call's, by where the copy stands. That accepts an old receipt from a copy that has caught up, which WEAK-8 allows. Reads are judged as before.
- b269de19 and f7b0d20a add a crash to two scenarios of restores, and remove no check.

## Not checked

Anything merged after 20722a13; release builds of these commits; thousands of players in a world, or large worlds; a failover while stages hold cores of their own; the loss of a zone; real power cuts, and damage aimed at the log's padding;
corrupted memory or snapshots; the scheduler's shares and overload (LIVE-17 to 19); TLS, rotation, visibility rules on the new threads, and most other promises of security; types that grow in an upgrade, and large modules;
PostgreSQL's protocol, the C# client, S3, time travel and the tools.
