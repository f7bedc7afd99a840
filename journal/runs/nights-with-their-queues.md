# Nights of 30,000, with the waits in each queue

## The question

**Which queue does a call wait in, and which changes shorten the night's waits?** One machine holds a fifth of these players. Its round trips take microseconds, it loses no unflushed write, and it does not show the 4 to 7 s at a zone's loss. Twelve nodes are the fewest that hold 30,000 players with a zone away.

## The answer

**A calm reply, a rollout and a match are much quicker. The faults are not shown to be.** Every night still missed calls, and the longest waits came after the zone's return. No night lost or doubled anything.

The machines and the commands are those of [the nights at 2f4e801e](night-of-30000-at-2f4e801e.md), with TLS, signed tokens and an archive. The builds had no LTO or profile. Both sides had the new generator, and so the new client, which flatters the old. A second machine shared the largest world.
Each column is one run, in this order. The first two had one set of machines, and the other six another. **The hosts stole so much, and so unevenly, that no night counts by the benchmark's rule.**

| | Old | New | New | Old | New | Old | Final | Final | Target |
|---|---|---|---|---|---|---|---|---|---|
| Seed | 91011 | 91011 | 91012 | 91012 | 91013 | 91013 | 91014 | 91015 | |
| Stolen from the worst node, % | 51 | 38 | 22 | 44 | 8 | 4 | 47 | 9 | |
| Calm reply, typical, ms | 125 | 45 | 29 | 59 | 27 | 37 | 39 | 30 | Half |
| Its slowest 1% | Missed | 232 | 123 | 411 | 97 | 102 | 189 | 159 | A quarter |
| Making a match, ms | 2,425 | 167 | 91 | 667 | 97 | 391 | 128 | 94 | 100 |
| The rollout, s | 153 | 26 | 17 | 114 | 21 | 29 | 25 | 25 | |
| Its longest wait, s | 153 | 3.1 | 0.6 | 24 | 2.6 | 13.9 | 3.0 | 1.3 | 1 |
| The longest at the zone's loss or the reboot | 133 | 11.3 | 12.0 | 38 | 4.7 | 7.0 | 11.1 | 10.1 | 2; about 5 |
| After the zone's return | 79 | 22.8 | 11.8 | 32 | **33.7** | **4.1** | 11.5 | 10.2 | 2 |
| Misses, thousands | 1,499 | 66 | 14 | 244 | **126** | **5** | 33 | 18 | 0 |
| Cores when calm; at a quarter of the pace | 37; 29 | 39; 34 | 37; 31 | 38; 29 | 37; 27 | 36; 29 | 37; 29 | 38; 33 | |
| Matches that were checked from the archive | 14 | 1 | 0 | 3 | 1 | 0 | 0 | 0 | |

*Old* is 2f4e801e, and *new* is afd8dd9eb. *Final* is 03cdf699f, whose returning copies are [no longer silent](../decisions/played-worlds-first.md#what-was-built).
The first old night counted four wrong answers, each a world whose timers had not all fired 60 s after the night. Every other night had none.

- **On the quietest hosts the old build missed fewer calls than any new night,** and came through the return best. So the return may be worse than it was. The steal varied too much to tell.
- The zone's loss alone held no one for over 2.4 s in the two new nights with under 10% stolen. The reboot there took 4.7 and 10.1 s.
- **A rollout sends 0.2 to 0.4 GB beyond the calm's rate, where it sent 3.8 to 4.1.** That is the difference of two rates, and flatters a night whose watchers are slowed meanwhile. [Counted by socket](../decisions/modules-cross-once.md), it is a seventh.
- Two earlier nights, on other machines, had the commit before these changes and the first half of them. Their calm replies were 50 and 24 ms, and a match took 506 and 137. In the second, with 3% stolen at most, 17 generators of 18 missed nothing: they waited 0.6 s in the rollout, 1.4 at the loss, 4.9 at the reboot and 3.5 after the return. The other had 4,100 players on one machine, whose own network was full.

## Where a call waits

In ms, for the typical call and the slowest 1%, over all nodes. *Before* is c71f855e9, and the others are the night of seed 91013.

| | Before, calm | Calm | The rollout | A zone is lost | It has returned |
|---|---|---|---|---|---|
| From admission to answer | 41; 356 | 21; 94 | 36; 545 | 63; 2,229 | 52; over 5,000 |
| The replicator's mailbox | 1.8; 11 | 0.4; 7 | 0.5; 15 | 1.1; 22 | 1.0; 37 |
| The log's queue | 0.3; 7 | 0.4; 7 | 0.7; 14 | 0.5; 9 | 0.4; 7 |
| A flush | 1.0; 9 | 0.6; 7 | 0.8; 14 | 0.9; 10 | 0.8; 9 |
| A world's turn on its shard | 1.9; 11 | 1.1; 9 | 1.4; 21 | 1.4; 24 | 1.3; 22 |
| A gateway's mailbox | 1.0; 7 | 0.7; 7 | 0.9; 13 | 1.0; 15 | 0.9; 13 |
| A round trip | 6 | 7 | 8 | 10 | 6 |

The first bucket ends at 0.5 ms, so figures below that mean only "under 0.5". The limit is 8 ms, or 16 with the round trip that this load leaves.

No queue was long, so [a trial](nights-with-their-queues-trial.patch) timed the stages too. Five settings took turns every 20 s in one calm night, so that all had the same hosts.

| Setting | A call: typical; 90%; 99% | Its commit | The replicator's cores |
|---|---|---|---|
| As it was | 46; 125; 497 | 23 | 0.64 |
| No gap between entries | 45; 135; 662 | 23 | 0.64 |
| Passes are never extended | 38; 113; 635 | 20 | 0.67 |
| Both | 38; 136; 707 | 20 | 0.67 |
| No gap, and a replicator that is alone never rests | 34; 92; 250 | 16 | 0.77 |

A call visits a replicator four times, and each visit costs a wait and the rest of that turn. **We had blamed the gap between entries, and it cost nothing.** The third and fifth settings [were built](../decisions/full-slices.md). A third of calls were forwarded by a replica. That night also showed [B9874](../bugs/fleet/B9874-changing-controller-never-balances.md).

## What stands in the way

- **With a zone away, one slow survivor holds its worlds,** since each commit needs it. In the night of seed 91012, a node lost 4.4 of its 8 cores from the loss on, and most slow calls were on it and its partners.
- **A survivor that falls behind stays behind.** In the night of 33.7 s, one node had little stolen and two idle cores. Its tunnel was 0.9 busy, and it resent 550 packets a second. As the zone returned, its mailbox's slowest 1% reached 580 ms and its links flapped. Its calls and one partner's then took seconds for 30 s more, when no queue in the table was long. **Where they waited was not found.** The links' own queues and the replicator's turns are not timed.
- **Players pile up.** A node that stutters gives all its players to its partners, which then hold 5,000 to 7,000 where the tunnel carries about 4,000. That is a rule for slow nodes, and was left alone.
- **Packets.** A player still gets 17 to 20 a second, and those to peers have tripled, to 5,000 or more. The tunnel has one thread, which is 0.7 to 0.8 busy when calm. Nodes whose tunnel passed 0.85 took twice as long over a call.
- **A node's cost still hardly follows its calls.** The time that was saved went to a replicator that does not rest.

## One machine, in turn with 2f4e801e

Three runs each of the shipped build, with its own harness, on 32 cores that ran nothing else. The new one is e1257cb54. None had a wrong answer. Brackets mark over 0.5% stolen.

| | 2f4e801e | New | Target |
|---|---|---|---|
| `capacity --players 20000 --seconds 20`: reply p99, ms | 1,700; 583; 1,246 | 156; 48; 46 | 10, **missed** |
| Its misses | 22,725; 4; 14,635 | 4,991; 0; 0 | 0 |
| The world's thread, µs an action | 8.2; 7.0; 6.6 | 7.8; 7.1; 5.8 | 5.9 |
| `fleet --no-idle-cost --seconds 15`: the worst world's p99, ms | 29; 122; 53 | 25; (191); 31 | 40 |
| Its typical reply | 11.0; 12.4; 11.7 | 8.0; (10.4); 9.7 | |
| Its cores | 17.3; 18.0; 17.6 | 18.3; (18.0); 17.1 | |
| Its gap at a node's loss, ms | 362; 599; 528 | 470; (521); 652 | |

The old generator lagged by 12 to 21 ms in `capacity`, so that gain may be partly the client's. `fleet-capacity` and `failover` ran into time limits that we had set too short, on both sides. Their only figures are from before the last changes, in [full slices](../decisions/full-slices.md) and [crowded failovers](../decisions/crowded-failovers.md), and miss both targets.
