# The night of 30,000 players on twelve machines

## The question

**Does play survive a real zone's loss at the peak, with no miss and no wait over 2 s?** [The last such night](launch-night-on-separate-machines.md) had 263,867 misses and a gap of 36 s.
One machine cannot answer: it holds a fifth of these players, its processes lose no unflushed write when they are killed, and its network is never full.

A second question is left from [the nights of 250,000](where-the-time-goes.md): **how many of a node's packets go to players, and how many to peers?**

The night was then run again after each group of changes that it called for, to see **whether they hold on machines whose network is full,** which one machine only imitates.
The fifth asks two things that one machine is too small for: whether [held hellos](../decisions/a-reboot-beside-a-lost-zone.md) shorten the wait of thousands of players at a real reboot, and whether nodes of eight cores answer sooner once they use their idle ones.
It differed from the fourth in both directions, on other hosts. So the builds before and after then took turns on one set of machines, to tell the changes from the hosts.

## The answer

**It misses both targets.** The fourth run had 117,000 misses and a gap of 23 s, and [six later ones](#six-more-nights) had 78,000 to 432,000 misses and gaps of 19 to 115 s. So the nights of 90,000 and 250,000 were not run. No run lost or doubled anything, and no world that could be read differed from the model.
A typical node sends 1,000 to 2,000 packets a second to its peers, and 30,000 to 50,000 to its players. So at this size peers do not matter.

Twelve machines of 8 cores were in three zones, 2 ms apart. The players were on twenty more, of 3 cores, and SeaweedFS held the archive on another. There were 2,459 lasting worlds and about 11 matches a second, with TLS and JWTs signed by HS256.
The zone that led the directory was cut off and lost its power for 50 s, and 10 s into that another node lost its power and started again. Each night lasted 200 s. Builds had no LTO or profile.

    generator.sh kit out NUMBER 18 HOSTS --seed 7301 --players 30000 --rate 2 --seconds 200

**Each column is one run, on other machines.** Their hosts stole up to half of some nodes' time, so small differences mean nothing.

| | 1: 34c6607e | 2: [spacing for loss and lateness](../decisions/strained-nodes.md), [cells](../decisions/cells.md) | 3: that spacing mended, and [workers](../decisions/replicator-for-each-shard.md) | 4: [slow nodes shed](../decisions/slow-nodes.md), and no workers |
|---|---|---|---|---|
| Cores stolen when calm: a typical node; the worst | 0.3; 1.8 | 0.8; 3.9 | 0.3; 4.1 | 0.1; 2.2 |
| Entering, until the last generator | 32 s | 34 s | 10 s | **9 s** |
| Players still out after 30 s | 65 | 28 | 0 | **0** |
| Calm reply: typical; slowest 1% | 54; 485 ms | 84; 672 | 82; 3,353 | 62; 801 |
| Calm watchers: typical; slowest 1% | 79; 672 ms | 167; 779 | 146; 2,281 | 107; 1,075 |
| Cores of all nodes, when calm | 34 | 33 | 38 | 35 |
| Memory, GB | 68 | 69 | 65 | **53** |
| Packets a second to a player | 22 | 7 | 13 | 12 |
| Bytes, with headers | 1,000 | 760 | 790 | 870 |
| The rollout; its longest wait | 18 s; 6 | 117 s; 25 | 24 s; 4 | 32 s; 8 |
| The longest wait at the zone's loss | 5.7 s | Hidden by the rollout's | 9.2 s | 6.2 s |
| At the reboot | 25 s | 16 to 18 s | 23 s | 23 s |
| After the zone's return | 26 s | 12 s | 80 s | **7.5 s** |
| Misses | 125,300 | 195,329 | 726,458 | 117,248 |
| Matches not entered, of about 2,650 | 4 | 446 | 0 | **0** |
| Crossings missed, of 6,901 | 73 | 4,469 | 772 | 215 |
| Invitations taken up | 116,000 | 32,000 | 55,000 | 80,000 |
| Matches that could not be checked | 16 | 7 | 1 | 1 |

That is about 850 players for each core that the nodes used. One call in the second night had an unknown outcome. The harness counts a match that it cannot read as a wrong answer. Those of the first night were refused for a moment, and it now asks again. The rest had no copy left by the time it asked, presumably since they had expired.

## Where the fourth night's time went

| Phase | The limit, and how it is counted | Half of the generators | 90% | The last | The tail | A typical node up to the 90%, in cores of its 8 | Why the last were last |
|---|---|---|---|---|---|---|---|
| Making the worlds | 6 s: 590 core-seconds of work, on 96 cores | 15 s | 16 s | 22 s | 5 s | Computing 3.1; the tunnel 0.5; **idle 4.0.** A flush took 2 ms | More work: they load the largest worlds |
| Entering | 3 s: 260 core-seconds, and the largest world's arrivals take 2 | 5 s | 7 s | 9 s | 2 s | Computing 3.1, of which TLS and HTTP 0.5; the tunnel 1.3; idle 3.1 | Not traced. The generators had 0.2 of a core idle |
| The rollout | 1 s: 600 copies on a node at about 15 ms each, on its idle cores | 27 s | 32 s | 32 s | 0 | Computing 3.2, **of which the replicator 0.74;** the tunnel 1.3; idle 2.8 | All were slow alike |
| A call, when calm | 8 ms: two round trips and two flushes | Typical: 62 ms | | Slowest 1%: 801 ms | | Computing 3.0, of which the replicator 0.65; the tunnel 1.3; idle 2.9. A round trip took 9 ms | Probably a slower machine: one had 3 cores stolen, until it had shed its players |
| A call, in the faults | 160 ms more at the loss, and the reboot's own 3 s | Typical: 126 ms | | Slowest 2%: missed | | Computing 3.3; the tunnel 1.3; idle 2.7. The fullest had 6,200 players | A fault: the longest waited for [the reboot](../decisions/a-reboot-beside-a-lost-zone.md) |

**The nodes mostly had cores to spare, and two single threads did not:** the tunnel's, which is the test machines' own, and the replicator's. The players' machines were nearly full too, so some of each wait is theirs.

## What broke first, and wrong guesses

1. **The first night's network filled without a long queue.** The tunnel drops what it cannot carry, so 3 to 5% of packets were resent while a round trip was only 25 to 75 ms, and nothing slowed the watchers.
2. **The remedy then did more harm than the fault.** Any lateness slowed the watchers and shut the entrance, though it came from stolen time, which fewer writes cannot mend. A third of the players ended outside.
3. **One slow node stopped a quarter of the worlds.** It led them all after its partner's reboot, and kept them while half its time was stolen. Its backlog outlasted the theft by 40 s.
4. We expected peers' packets to matter, after the nights of 250,000. They were 4% of the first night's.
5. A warning that a node had no memory for a world was false: every load passed through that state. The archive's alarms in the first night were the store's, whose host stole half its time.

## What stands in the way

- **The reboot** has the longest waits, and cannot take 2 s with three voters. But its copies are seated in about 7 s, and its players wait up to 23.
- **The zone's loss itself holds some players for 6 s.** Ten thousand must make a TLS connection and resume on eight nodes whose tunnels are three quarters full. It was not profiled.
- **A node's cost hardly follows its calls.** At a quarter of the pace it took 33 cores for 35. Ticks, matches and writes to watchers make up the rest.
- **A match takes 650 ms to make here,** and about 25 on one quiet machine. It is some twenty hops in a row, each behind a queue.
- In the third night a returning node, whose primary was the starved one, logged that 123 of its copies had stopped and might need `--accept-loss`. They went on by themselves, so the advice was wrong. [Two causes are mended](../decisions/advice-on-evidence.md).
- Watchers are slowed to 500 ms in the rollout, on nodes with three idle cores.

## Six more nights

*Old* is 94ea0e5d. *New* adds [held hellos](../decisions/waiting-out-a-reboot.md), [idle cores](../decisions/idle-cores.md), [advice on evidence](../decisions/advice-on-evidence.md) and fixes to restores and clocks. Each had its own generator, and neither had LTO or the profile.
The fifth night had machines of its own, and the other five ran in this order on one set. In the last, the zone that was lost did not lead the directory: it was chosen to match the seventh and ninth.

| | 5: new | 6: old | 7: new | 8: old | 9: new, without idle cores | 10: old |
|---|---|---|---|---|---|---|
| Seed | 7405 | 7406 | 7406 | 7407 | 7407 | 7408 |
| The zone that was lost; the node that rebooted | c; n3 | c; n3 | a; n4 | c; n4 | a; n4 | a; n4 |
| Cores stolen when calm: a typical node; the worst | 0.2; 0.9 | 0.4; 1.3 | 0.1; 0.6 | 0.2; 0.6 | 0.1; 0.6 | 0.2; 1.3 |
| Calm reply: typical; slowest 1%, ms | 103; 1,150 | 60; 255 | 56; 328 | 54; 193 | 53; 254 | 65; 365 |
| Calm watchers, slowest 1% | 1,312 | 340 | 427 | 272 | 354 | 468 |
| Cores; GB | 36; 52 | 35; 53 | 36; 53 | 34; 52 | 35; 53 | 34; 56 |
| The rollout, s | 134 | 91 | 98 | 96 | 98 | 129 |
| Misses | 78,260 | 119,070 | 95,694 | 79,072 | 373,679 | 431,730 |
| The worst gap, s | **67** | 26 | **52** | 19 | **62** | **115** |
| Worlds that waited for the lost zone | **About 19** | 0 | **About 15** | 0 | **Over 100** | 0 |
| Copies that wrongly advised `--accept-loss` | 0 | 173 | 0 | 169 | 0 | 95 |
| Crossings missed, of 6,901 | 1,704 | 1,638 | 1,091 | 472 | 779 | 1,464 |
| Matches that could not be checked | 3 | 3 | 5 | 0 | 6 | 11 |
| Lost; duplicated | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |

**The new build is no better here, and may be worse.** One build's misses differ fivefold from night to night, which is more than the builds differ.

- **The wrong advice has gone.** It came on every old night, and on no new one.
- **Idle cores gain nothing on these machines.** What they have too little of is the tunnel's one thread and the replicator's, and not gateways.
- **On all three new nights, and on no old one, some worlds waited until the zone returned.** The lost zone's seat had not been given up in the ten seconds before the reboot, which is [WEAK-12](../bugs/replication/WEAK-12-power-cut-beside-a-seated-absentee.md).
  Chance would sort six nights so once in twenty, and we suspected the held hellos, though we found no way by which they could delay that. The ninth night rules out idle cores.
  The promise check then found a cause that both builds have: [no seat was given up while a survivor stuttered](../decisions/slow-nodes.md#a-seat-beside-a-slow-node). On the seventh and ninth nights, the node that rebooted was refusing calls or had a core stolen just before.
  **That is mended, but no night has run since,** so it is not shown to be the cause here.
- **The rollout is where trouble begins, in both builds.** Calls waited 5 to 15 s before any fault, and in the tenth night the longest wait began then, beside a node whose disk stalled while two of its cores were stolen.
  Each rollout was still under way when the zone was lost, 33 s after it began. The first, third and fourth had ended by then. Nodes that lost hardly a packet spaced their writes by 500 ms in it, which shuts their entrances.
- The 28 matches that could not be checked count as wrong answers. Of those, 25 were served by no node when the generator asked. A match expires 10 s after its last player leaves, so that is the likely cause, but it was not shown.

Our wrong guess was that the reboot's handshakes were the largest wait left. The designs left to try are a rollout whose pace follows the nodes' lag, and a pass that lets a crossing player in.
