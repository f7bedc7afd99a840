# A launch night on separate machines

*This describes [work that was never released](../decisions/unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

## The question

**Does the cost of an action stay flat as the cluster grows, and does play survive a real zone's loss at the peak?**

One machine cannot say. Its six nodes come [through the night's faults](launch-night-at-20722a13.md) at half load with nothing lost, but they and the players then fill its 32 cores.
They also share a page cache, a clock and a loopback: a killed process loses no unflushed write, and its peers are told at once that its sockets have closed.

The smallest cluster that answers it has twelve machines of 8 cores in three zones, 1 to 2 ms apart, with 60,000 players at 2 actions a second, and a power cut of one zone.
Only if that holds will 250,000 players be tried on 36.

A second question needs only three such machines. On one machine, 20,000 players of one world and their three nodes compete for the cores. **How many does a world hold when its players are elsewhere?**

## The answer

**60,000 players did not hold, so 250,000 were not tried.** They could not all enter, in three tries. The first thing to fill was each machine's network, which carries about 65,000 packets a second each way.

**30,000 players came through the night with no operator, but not promptly.** There were 263,867 misses, and the worst gap was 36 s. No acknowledged action was found lost or doubled. One message between worlds was refused for no good reason, and 15 of the 3,792 matches could not be checked.

An action took 550 µs of the nodes' time, against about 420 on one machine at half load. Those differ in machines, pace and number of worlds, so **flatness is not shown.** The second question was not run: 20,000 players of one world need more packets than this network carries.

## Method

Twelve virtual machines of 8 cores (AMD EPYC, of two generations, whose speeds differ) were in three zones. The shortest round trip was 2 ms, within a zone too. Flushes were real, and not slowed.
Traffic went through a tunnel with one thread on each machine, which is slower than a real network. The players were on 10 to 23 more machines. Builds were full release builds, and each run was made once.

| Run | Players; lasting worlds | Build | Players' machines | Result |
|---|---|---|---|---|
| 1 | 60,000; 4,850 | edd49b40 | 10 | None of the ten generators had all its players in after 30 s. The nodes' tunnels were 71 to 97% busy, and the players' 92 to 99% |
| 2 | The same | With [congestion control](../decisions/congestion.md) and [less work for each world](../decisions/many-worlds.md) | 20 | 19 of 20 did, all but one within 9 s. The world of 5,000 did not: its generator's own tunnel was full. The nodes' were 54 to 83% busy |
| 3 | The same, on other machines | The same | 23, sharing the two largest worlds | None did. Ten of the nodes' tunnels were over 95% busy, and the host stole 2 and 3.4 cores from the other two nodes |
| 4 | 30,000; 2,459 | The same | 23 | All entered in 5 s, and played the whole 300 s |

In runs 1 and 3 the nodes used only 2 to 4.7 cores each. A client leaves a node that is silent for 200 ms, a queue in the network makes every node seem so, and each move costs a handshake and a view. We infer that this kept the queues full.
A client that doubled its patience at each second departure was considered, and not built.

## The night of 30,000

The zone that led the directory was cut off and lost its power at 150 s, which dropped its unflushed writes. Another node lost its power at 161 s, and was started 2 s later. The zone returned at 228 s.

| When calm | |
|---|---|
| Actions a second | 60,070 |
| The nodes' processes | 33.2 cores and 61 GB; 28.9 cores at a quarter of the pace |
| Players for each core | 900 for each that the processes used; 310 for each that the machines had |
| The network's share | 8.5 cores of tunnels and up to 3.4 of soft interrupts, out of 51 busy ones |
| Stolen by the hosts | 10 of the 96 cores, and 4.4 of one node's 8. **So no latency here counts either way** |
| Reply p50; p99; watchers' p99 | 46; 546; 613 ms. The worst world missed over 1% |
| Entering a match, p50; p99 | 0.8; 2.9 s |
| The fullest thread | The replicator, at 44 to 80% of a core, and 69 to 85% with a zone gone. Its profile is flat: `Group::advance` has about a tenth of it |

| Calls due from | 0 s | 50 s | 80 s | 100 s (rollout) | 150 s (zone, reboot) | 190 s | 220 s (return) |
|---|---|---|---|---|---|---|---|
| Longest wait, s | 2.3 | 16 | 1.2 | 34 | 36 | 8.5 | 24 |

So the waits were as long before the faults as in them. There were 904 moves before any fault, presumably off the starved node, and 1,086 after. The directory served again 1 s after the zone's loss, and 9 s after the reboot began.

## The twenty findings

The report counted 20 wrong answers and one loss.

- **Fifteen were final reads of matches that found no service.** Those matches were not checked. The check now repeats a refused read.
- **Five, and the loss, were one crossing.** The traveller's gold was in the world that it had left, and not in the other, so none was lost. That world's outbox showed one refused message, whose reason was no longer kept.

**The first guess was wrong, but found a bug.** A node that has just restarted can lead a world before it has loaded the directory, and after 2 s it told a sender that the receiver did not exist. It now waits for the directory. The logs then showed that the rebooted node had led the *receiver*.

A primary strips the messages of a sender that its world does not accept, so that strangers cannot fill its log. It judged that by its executor's state, and the rebooted node led that world 3 s after it started, presumably while it was still replaying. Only a copy that serves may now judge so.
That fits the logs, but the mend has no test of its own, and the run was not repeated. A node whose directory falls over 2 s behind later can still refuse a message to a new world.

Dropped copies also went on reporting the outbox that they had last had, which would have raised an alarm for ever. They no longer do.
