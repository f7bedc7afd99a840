# Two nights of 30,000 at 2f4e801e

## The question

No night had run on separate machines with the release build, or since a dead machine's seat is given up beside a voter that stutters. Ten earlier nights all filled the test machines' tunnel, so they cannot tell the product's faults from a want of packets.
**Which waits remain when the same twelve machines have half the players, and what do the nodes do meanwhile?** Those are the faults to mend first. One machine holds a fifth of the players, and loses no unflushed write.

## The answer

**The longest wait is 20 s at either load, so it is no matter of capacity.** It follows the reboot, and one machine then showed its likely cause: the clients' search for a node (B8901 to B8904).
Nothing was lost or doubled. No wait lasted until the lost zone returned, as some had on three earlier nights. One match of the half night could not be read, and counts as a wrong answer.

Twelve nodes of 8 cores stood in three zones, with TLS, signed tokens and an archive in SeaweedFS. The players were on eighteen machines of 4 cores. There were 2,459 lasting worlds. The zone that led the directory was cut off and lost its power, and 10 s later one more node rebooted.
**Each column is one run.** The hosts stole about one core from a typical node, and three to five from the worst. Even at half load the tunnel took 1.1 cores of each node.

| | `--load 0.5 --seconds 400`, seed 88101 | `--seconds 200`, seed 88102 |
|---|---|---|
| Players | 15,019 | 30,011 |
| Misses | 11,310 | 51,610, of which 30,663 were in the largest world's generator |
| Calm reply: typical; slowest 1% | 29; 173 ms | 63; 738 ms |
| Cores of all nodes, when calm | 22.9, and 17.0 at a quarter of the pace | 31.7 |
| The longest wait: in the rollout; at the zone's loss; at the reboot; after the return | 4.1; 3.9; 19.5; 7.1 s | 10.7; 7.0; 20.6; 5.6 s |
| Making a match, when calm: typical | 330 ms | 548 ms |
| Entering one during the faults: slowest 1% | 22.6 s | 19.1 s |

## Where the full night's time went

| Phase | The limit, and how it is counted | Half of the generators | 90% | The last | The tail | A typical node up to the 90%, in cores of its 8 | Why the last were last |
|---|---|---|---|---|---|---|---|
| Making the worlds | 3 s: 300 core-seconds, on 96 cores | 16 s | 17 s | 26 s | 8 s | Computing 1.5; the tunnel 0.5; stolen 1.3; **idle 4.1.** A flush took 2 ms | More work: the last has the largest world |
| Entering | 2 s: 190 core-seconds | 3 s | 6 s | 8 s | 2 s | Computing 2.7; the tunnel 1.3; stolen 0.8; idle 2.6 | The same one was last |
| The rollout | 4 s: the half night's took 150 core-seconds beyond its play, and 40 cores were idle | 27 s | 28 s | 28 s | 0 | Computing 2.9, of which the replicator 0.6; the tunnel 1.2; stolen 0.8; idle 2.6. **It sent 23 MB a second, against 11 when calm.** A flush took 3.6 ms | All were slow alike |
| A call, when calm | 8 ms: two round trips and two flushes. With the 10 ms that a round trip took under this load, 24 | Typical: 63 ms | | Slowest 1%: 738 ms | | Computing 2.7, of which the replicator 0.6; the tunnel 1.3; stolen 0.7; idle 2.3 | Probably slower machines: two had over two cores stolen |
| A call, in the faults | 160 ms more at the loss, and the reboot's own 2 s | | | Slowest 1%: 4.7 s | | Computing 3.0; the tunnel 1.2; stolen 1.2; idle 2.1. The rebooted node had nine in ten of its copies seated 7 s after its power cut | A fault, and then the clients' search |

## What it says to speed up

The nodes had two to four idle cores in every phase, so they mostly wait. How long a call waits in each queue was not measured, and should be first.

1. **A module travels with every world.** The half night's rollout sent 4.9 GB beyond its play, for one module of 378 kB: five times its size for each world, where once for each node is the limit. That these bytes are the module's is inferred.
   Each match should cost the same, and in both nights the rollout held calls for seconds before any fault.
2. **The replicator is as full at half the load.** By `perf`, its thread took 0.54 of a core with 15,000 players and 0.60 with 30,000, beside whatever was stolen from it. Every call passes through it. Copies' short turns are 40 to 56% of its samples, and no function has over 6% of its own.
3. **Most of a node's cost does not follow its calls.** A quarter of the pace took three quarters of the cores. Ticks, matches and writes to watchers are the rest.
4. **A match takes 330 to 550 ms here,** and about 25 on one quiet machine, since it is some twenty hops in a row.
5. **A rebooted node takes its worlds in no useful order,** though seven in ten have no players. A returning one loads copies that have been moved away, drops them, and fetches most of them again.
6. **A starved machine holds its worlds back.** The half night's 8 s with no fault began as one survivor lost four cores to its host. With a zone away, every commit needs both survivors.

The 4 to 7 s at the zone's loss were not reproduced on one machine, where it held no one for over 1.6 s. The report says that nothing was stolen, which is B8906.

## One machine, in turn with f116f0ee

Three runs each, on 32 cores that ran nothing else. None had a wrong answer or a miss. Brackets mark a run from which over 0.5% was stolen.

| | f116f0ee | 2f4e801e |
|---|---|---|
| `capacity` at 15,000: reply p99, ms | (63); (20); (16) | 9.1; 7.0; 8.7 |
| The world's thread, µs an action | (8.7); (8.6); (8.5) | 7.2; 7.0; 7.7 |
| `transfer`, thousands a second: 2,560 in flight | 467; 420; 461 | 491; 485; 503 |
| At the best depth | 598; 569; 634 | 721; 770; 795 |
| `fleet-capacity` at 1,000 players a core: reply p99, ms | (61); 31; 32 | (47); 36; 35 |
| At 1,200, where 50 ms is the bound | 99; 74; 60 | 61; 42; 44 |
| Its µs an action | 380; 364; 367 | 343; 319; 329 |
