# Where the time goes in a launch night of 250,000 players

## The question

**At full size, what is full first, and who is last?** One machine holds about 6,000 players of the night, on six nodes. It cannot show what 20,000 worlds do to the directory, what the largest worlds do to their three machines, or what a network of separate machines does to a zone's loss.

The machines at hand carry about 65,000 packets a second each way, whatever their cores. A player needs about 20, so 250,000 need 77 nodes with every link full, and 115 with a zone lost. The smallest cluster that can answer is therefore 120 small nodes, and about as many machines for the players.

## The answer, at 87592ab2

**The night collapsed as the players entered, and never recovered.** When calm, 31% of calls were answered within a second, and 55% were missed. Every node's network was full, and much of what filled it was clients looking for a node.

This is one run. It had 120 nodes of 4 cores in three zones, and 108 machines of 3 cores for the players. The build had no LTO or profile, and there was no TLS or archive. The shortest round trip was 2 ms.
The hosts stole 12% of a typical node's time and 65% of the worst one's, so the latencies show a collapse and no more. The network is a tunnel, which took 1.5 of a node's 4 cores.

    generator.sh kit out NUMBER 96 HOSTS --seed 7201 --players 250000 --rate 2 --seconds 240
    sample.py FILE ...    # on every machine
    table.py FOLDER

| Phase | The limit, and how it is counted | Half of the generators | 90% | The last | The tail | A typical node up to the 90%, in cores of its 4 | Why the last were last |
|---|---|---|---|---|---|---|---|
| Making 20,000 worlds, with 50 GB | 20 s: the nodes' 9,700 core-seconds of work, on all 480 cores | 75 s | 92 s | 132 s | 40 s | Computing 0.9; the tunnel 0.5; stolen 0.4; **idle 2.1.** A flush took 1.4 ms | Slower machines: the last three generators had 1.0 to 1.2 of their 3 cores stolen, against 0.2 |
| Entering | 5 s: the largest world's players arrive 1 ms apart, or half that when two machines share them. The packets need under 1 s | 99 s | 122 s | 170 s | 48 s | Computing 1.7; the tunnel 1.4; stolen 0.5; idle 0.5. **69,000 packets and 1,800 new connections a second** | Waiting for the nodes: 713 worlds had not filled after 30 s. The last generators also had 0.9 to 1.7 cores stolen |
| The rollout to 20,000 worlds | 4 s: 500 copies on a node, at about 15 ms each, on the 2 cores left to it | 351 s | 378 s | 386 s | 8 s | Computing 1.6; the tunnel 1.4; stolen 0.5; idle 0.5 | All were slow alike. It ran through the collapse and the zone's loss |
| A call, when calm | 7 ms: a round trip to the node and one to a replica, and two flushes | **Typical: missed.** The quickest tenth took up to 320 ms | | **Slowest 1%: missed.** The longest wait was 491 s | | Computing 1.6; the tunnel 1.5; stolen 0.5; idle 0.4. **81,000 packets and 2,400 new connections a second.** A flush took 7 ms, and a round trip 24 | Waiting for a node that would keep the player. A typical node had 500 players, of its share of 2,080 |
| A call, from the zone's loss on | 160 ms more, for the peers' time-out | Typical: missed. 23% took under a second | | Missed | | The same as when calm | The same. The loss changed little |

The 15 ms for a copy's upgrade is an estimate. Worlds are made 288 at a time, and each waits for several round trips, so the nodes mostly waited then. The directory's primary sent 72,000 packets a second, against 12,000 on a typical node, so more at once would have filled its link.

Of the 1.6 cores that a node computed with when calm, the replicator had 0.38, background jobs 0.23, and accepting connections 0.21. The other 0.7 went to threads that did not last: gateways and the like were started and ended every few seconds, presumably as worlds seemed heavy and then light again.

### What it says to speed up

1. **Finding a node.** Every node accepted the same 2,400 connections a second, whatever worlds it had, from the first seconds to the last. That is 290,000 in all. Each player knew all 120 addresses, and backed off from each by itself, so the cost of one lost connection grew with the cluster.
2. **Answers to slowness that add work.** Players lost their node 6.5 million times: 3.9 million because it seemed silent, 1.0 million by invitation, and 1.6 million because a copy stopped serving. A copy said 2.3 million times that its disk had stalled, and there were 396,000 elections. At a quarter of the pace the packets did not fall at all.
3. **Work for each player.** At 900 players a core the night needs 280 cores, and the tunnel and the hosts left about 240. So it could not have been prompt here even with no collapse.

Disks, memory and the directory were not the limit.

### What was checked, and what was not

85 of the 96 generators had finished their checks when the cluster was given back. They had 216,106 players, of whom 15,482 were not in 30 s after their last arrival.

- **They counted 8,794 wrong answers, and the record cannot say that all were harmless.** Each generator kept only its first ten examples. All 850 are of matches that could not be read, 753 of them because no node had a copy, presumably since they had expired while their players could not reach them. About 50 for each generator fits that.
- **One generator counted 4,668, and one duplicated action.** One call whose outcome the client reports as unknown, and which ran, would give just that, since the model cannot follow a world after it. But unknown outcomes were not listed, so this is a guess. A call that was reported as refused, and ran, would look the same.
- **26 were counted as lost.** That count includes crossings that were not seen to arrive within 180 s, or whose outcome was unknown, and 77% of crossings missed. The two kinds were not kept apart.

The harness now lists unknown outcomes, failed crossings and each difference from the model, and counts the checks that could not be made. [A later check](promise-check-with-the-express-path.md) tried to reproduce the duplicate, and could not.
[A reading of that commit's harness](last-losses-of-restores.md#the-collapsed-night) shows how it gives both counts with no fault in the nodes.

### Mistakes in the method

- Generators that were slow to see the last one arrive began their nights up to 80 s late. They now go by the agreed moment.
- The zone lost its power 37 s after the first generator's time for it, and was away for 60 s. One more node rebooted 10 s into that.
- The sampler adds up the threads that are alive, so it undercounts those that end.

## Again, after the first changes

**Does the same night still collapse,** now that clients keep to their world's nodes, writes have a rate, and a full network slows play? One machine cannot show the cost of 120 addresses, or a network that is full everywhere at once. The cluster is the same, so that the two tables compare.

**It no longer collapses, but it is overloaded and misses every target for waits.** When calm it answered 467,000 of the 500,000 actions a second, 91% of calls within a second, and missed 2.2%. This is one run, of d138fe22 with seed 7202.
The hosts stole 8% of a typical node's time, against 12% before, which flatters it a little.

| Phase | The limit | Half of the generators | 90% | The last | The tail | A typical node up to the 90%, in cores of its 4 | Why the last were last |
|---|---|---|---|---|---|---|---|
| Making the worlds | 12 s: 5,700 core-seconds of work | 42 s | 44 s | 45 s | 1 s | Computing 1.1; the tunnel 0.5; stolen 0.2; idle 2.2 | There is no tail. The nodes wait for requests, which come 288 at a time |
| Entering | 5 s | 33 s | 36 s | 42 s | 6 s | Computing 1.6; the tunnel 1.3; stolen 0.2; idle 0.9. **83,000 packets** and 135 new connections a second | Waiting for the nodes: 156 worlds had not filled after 30 s, and lacked 4,809 players |
| The rollout | 4 s | 66 s | 76 s | 91 s | 15 s | Computing 1.8; the tunnel 1.3; stolen 0.3; idle 0.6 | Not found. It shared full links with play |
| A call, when calm | 7 ms | **Typical: 197 ms.** The slowest tenth took over 913 | | **Slowest 1%: missed.** The longest wait was 18 s | | Computing 1.8; the tunnel 1.3; stolen 0.3; idle 0.6. **82,000 packets** and 221 new connections a second. A flush took 3.7 ms, and a round trip 10 | Not traced. A typical node had 1,840 players, and the fullest 3,700 |
| A call, in the night's second half | 167 ms at the loss | Typical: 246 ms. 87% took under a second | | Missed. The longest wait was 45 s | | Much the same | The rollout was still ending, and then a zone was lost |

| | 87592ab2 | d138fe22 |
|---|---|---|
| Calls answered within a second, when calm | 31% | 91% |
| Misses | 29.9 million, in 85 generators | 2.9 million, in all 96 |
| The longest wait | 491 s | 45 s |
| The same at a quarter of the pace | It did not recover | 2 s |
| New connections to a node in a second | 2,400 | 221 |
| Elections in the logs | 396,000 | At least 49,000, since such lines are now summed up |
| Matches that were not entered | 40 of 3,057 | **1,770 of 7,923** |

**No world differed from the model, nothing was lost or doubled, and no outcome was unknown.** 182 worlds could not be checked, because a node refused the read or had no copy. All but four were matches.

### What stands in the way

1. **Packets, still.** A typical node sends 82,000 a second, which is what these machines carry, and 76,000 at a quarter of the pace. That is 44 for each player, so whatever is saved is spent again. How many go to players, and how many to the node's 119 possible peers, was not measured, and should be first.
2. **Invitations.** Players took up 2.7 million, or eleven each, and moved 869,000 times from a copy that was cut off. A full network is meant to stop invitations, and here it did not. They are also the commonest trouble of the matches that were not entered.
3. **Matches.** Making one took 2.6 s, and a tenth were not entered even when calm. In 351, the clients were told that there was no such world. These matches expire after 10 s with no player, so the guess is that full nodes kept their newcomers waiting for longer. That was not confirmed.
4. **Processors.** A node had 0.6 of a core idle, and 0.8 still went to threads that did not last. At 800 players a core the night needs 310 cores, and the nodes got about 280.

### Mistakes in the method

- The first generator asked each node once whether it led the directory, found none that said so, and took none of its figures for the whole cluster. The faults waited for that line, so the zone lost its power only 192 s into the 240, and returned 40 s later. It may not have led the directory, and no other node rebooted.
- So this night says little about a zone's loss, beyond this: the longest wait rose from 27 s to 45, and the checks then found nothing lost.

[A second look at these samples](../decisions/strained-nodes.md) found that most packets went to players, and that it was the processors that were full. [The night of 30,000](night-of-30000.md) has the table after the changes that followed.

## After the work on the night's waits

**Do 250,000 players in 20,000 worlds come through a zone's loss, with every answer checked?** The night of 30,000 has a directory an eighth the size, and no node in it has strangers.

**All played, and nothing was lost or doubled, but 0.4 million calls were missed.** This is one run of afd8dd9eb, with seed 91021. It had 120 nodes of 6 cores, where the nights above had 4, and 122 machines of 4 cores for 110 generators. So the tables do not compare like with like.
It had TLS and signed tokens, and no archive, LTO or profile. Its returning copies were silent until their turns, which has since been taken out. The hosts stole 3% of a typical node's time, and 42% of the worst one's.
The zone that led the directory was away for 62 s, and one more node rebooted 12 s into that.

| Phase | The limit | Half of the generators | 90% | The last | The tail | A typical node up to the 90%, in cores of its 6 | Why the last were last |
|---|---|---|---|---|---|---|---|
| Making the worlds | 9 s: 6,200 core-seconds, on 720 cores | 38 s | 42 s | 53 s | 12 s | Computing 1.3; the tunnel 0.3; stolen 0.1; **idle 4.0.** A flush took 1.2 ms | Slower machines: the last four generators had 12 to 20% stolen |
| Entering | 5 s, as above | 13 s | 21 s | 27 s | 6 s | Computing 2.4; the tunnel 1.1; stolen 0.3; idle 1.6 | A slower machine, and the worlds of 5,000 |
| The rollout | 4 s, as above | 27 s | 32 s | 34 s | 2 s | Computing 2.7; the tunnel 1.1; stolen 0.1; idle 1.4. A flush took 2.2 ms | All alike: a node begins three upgrades at once |
| A call, when calm | 7 ms, or 24 with the 11 ms that a round trip took | Typical: 48 ms | | Slowest 1%: 653 ms | | Computing 2.6; the tunnel 1.1; stolen 0.2; idle 1.5. No queue's slowest 1% passed 22 ms | Not traced. The fullest node had 4,300 players, against 2,050 |
| A call, in the faults | 160 ms more at the loss | 76 ms inside a node | | Slowest 1%: 3.2 s | | Computing 2.9; the tunnel 1.1; stolen 0.2; idle 1.2 | The survivors' backlogs. A typical generator's longest wait was 7 s at the loss, and 14 after the return |

| | d138fe22 | afd8dd9eb |
|---|---|---|
| Actions answered in a second, when calm, of 500,000 | 467,000 | All |
| The typical calm reply | 197 ms | 48 ms |
| The longest wait: calm; in the rollout; at the loss; after the return | 45 s in all | 6.8; 5.3; 16; 29 s |
| Misses | 2.9 million | 415,000, of which 290,000 were refused as `overloaded` |
| Matches that were not entered | 1,770 of 7,923 | 0 of 8,101 |
| Making a match | 2.6 s | 213 ms |
| Invitations taken up | 2.7 million | 1.1 million |

**No world differed from the model, and no outcome was unknown.** Five matches could not be checked, and count as wrong answers. Each ran out of time as its copies' hashes were to be compared, while requests for its nodes timed out.
With no archive they could not be read again, and one store could not have carried this night: it took 2.5 cores for 30,000 players. Of 67,500 crossings, 359 were missed, and none was lost.

So this night does not repeat the duplicate and the 26 losses of the first, and cannot clear them. [The nights of 30,000](nights-with-their-queues.md#what-stands-in-the-way) show what stands in the way.
