# A node that is strained, and what fed on that

## The problem

[The second night of 250,000](../runs/where-the-time-goes.md#again-after-the-first-changes) looked like a full network that failed to stop invitations. Its samples and logs, read again, say otherwise.

| What was measured | What it means |
|---|---|
| The players' machines received 55,000 to 65,000 packets a second for each node, of the 82,000 that it sent | Seven or eight packets in ten went to players: about 28 each, which is the full rate. Writes were hardly ever spaced |
| A new connection took 10 ms, and 0.1% of packets were sent again | The network had no queue of 35 ms. A tunnel that is full shows as full processors |
| 2.6 million of the 2.9 million misses were calls refused for want of time | Calls were given up while watchers kept 30 updates a second, which is the wrong order |
| 174,000 copies became primary in 250 s with no fault, and only 2,900 links went down | The elections were not time-outs. They rose and fell with the load, together with "cannot reach its peers" |
| Each world had about nine elections, and each player eleven invitations | Every new primary gathered its world again |

The logs do not say why a primary gave way, so the rest is from the code. [A primary that stutters](stuttering-primaries.md) gave way if *some* peer was steady, and of 119 one always is. It handed over to any voter that had not stuttered for ten seconds.
And a copy with no primary took a peer that would not lead for one that could not vote. So each handover between busy nodes told the world's players that their copy was cut off, which is the 869,000 moves.

[A night of 30,000](../runs/night-of-30000.md) on larger machines showed a third way to be full. The tunnel's queue was short, so it dropped 3 to 5% of packets while round trips stayed under 75 ms.

## What was built

**Strain spaces writes,** as a queue does, on a node with 200 players. It stops at 200 ms, so it shuts no one out: a noisy neighbour or a bad cable looks the same.

| Sign | Why this one |
|---|---|
| Pings leave 4 ms late, on average over a third of a second | It is already measured, and comes well before the three seconds of a stutter |
| A quarter of the worlds' changes wait 16 ms for a tenth of a second | It covers executors, views and gateways. One full shard has only a part of the worlds |
| A third of the links to peers lose a packet in 200 ms, and one in 200 in all | Players' own links are left out, which [was the objection](congestion.md) to counting losses |
| A shard's share of its time (not used) | One heavy world fills a shard too, and fewer writes would not help it |

The first two count only on a node that is batching. The queue is now that of three links in four, and not of all.

**A limit is remembered.** The spacing used to halve in 2 s whatever had caused it, so a full node met its limit every six seconds. That is costly, because a queue adds packets: past 40 ms a call needs an acknowledgement of its own, and past 125 ms its client pings.
A node that lags twice now keeps to 80% of the writes that it was making, and drifts back up over 10, 20 and then 40 s. It counts writes and not the spacing, so that new players slow the watchers before they make a queue.
One lag earns no memory, so a single squeeze is forgotten as soon as before. A lag well below the known limit ends the memory, or hiccups would ratchet it down.

**A queue of 70 ms holds watchers' writes at once,** and for only as long as it lasts. Growing by steps took 450 ms to get there.

**A stutter causes an election only if half of the peers are steady,** and only in favour of a voter that is. A peer that stutters still counts as a voter. A late process gives its disk four times as long: in the simulator, pauses of 38 ms passed for a stalled disk.

## The first version did harm

A second night of 30,000 ran it, on hosts that took 2 to 5 of 8 cores from four nodes. Invitations fell from 116,000 to 32,000, moves from a silent node from 22,000 to 6,000, and losses nearly ended.
**But the spacing was 260 ms when calm, players were told to wait 82,000 times, and 446 of 2,647 matches were not entered.** The wrong guess was that a late node is late by its own doing.

| What happened | The rule now |
|---|---|
| A machine's own pause made every link seem to have a queue | Queues and losses do not count for 300 ms after a ping has left 15 ms late, unless the losses go on for 600 |
| So did a pause of most of its few busy peers | Only a queue that stands for 400 ms spaces writes beyond 200 ms, and so shuts the entrance |
| A strain kept the spacing wherever a queue had left it | It falls back to 200 ms |
| A node with 240 players and 1,000 writes a second slowed them for its host's sake | Lateness counts only above 6,000 writes a second for each gateway. Below that there is nothing to save |
| Matches' players waited at a spacing of 500 ms | They never wait for the node |
| Those who left were not replaced, so a third of the players went missing | While the entrance is shut, each who leaves makes room for one |

Trying half the rate, and backing out if the lag stays, was not built. Stolen time comes and goes faster than such a trial takes.

## A bound on invitations

| Option | Verdict |
|---|---|
| A budget in each client | Three clients to change, old ones unbounded, and nodes would go on asking |
| A budget for each node | It bounds only the average. At one invitation a minute for each player it would have halved the night's |
| Longer stays for higher attachment numbers | They count sockets, so a long session on a poor link would never move again |
| **A player who resumed a session here stays a minute** | Built. The gateway knows that from the hello, so it needs no state and no message |

A newcomer can still be gathered after a second. A copy that has just started may have anyone for ten seconds, once for each process, so that rolling restarts stay even. Gathering never has that exemption.
So a player is invited once on entering, once a minute, and once for each restart. The price is that a node which comes back from a pause or a cut gets only those who have not moved in the last minute.

Gathering now takes a thirty-second of a world in a round, and not 64 players. In `squeeze`, 340 handshakes at once were what kept a fleet from being calm until 11 s after its squeeze. It goes on while writes are spaced by up to 200 ms, since it saves more than it costs.

## Matches

348 matches were not entered because the world no longer existed. A gateway that told a player to wait, for up to 30 s, told the match nothing, and it expired after 10. The night did not record who waited, so only the path is confirmed.

- A match's players now pass a node that is full. They wait only if the match itself is refusing calls, and it then counts as used until they are due back.
- No wait is longer than six seconds and the time for which the node has been full. One bad second during a rush used to send players away for 25 s.

**A player who crosses between lasting worlds is still a newcomer.** The second node cannot see their first session, so they would need a signed pass, which every game would have to carry from one client to the next.

A node whose network has kept newcomers out for ten seconds also says that it is slow, so that peers with room take its players. What that gains was not measured.

## Clients behind a queue

`squeeze` had a second stable state, well above the packets that play needs: few drops, no moves, and replies that took ever longer. Each slow call was followed by a ping, a pong and their acknowledgements, which kept the queue full. Behind a full queue TCP gave the nodes' own links too little to replicate with.
A client whose round trip is over 40 ms above its link's shortest now waits six times the excess longer for an answer, up to a second, before it pings. One prompt answer ends that, and a player who only watches is not affected.

## What it gains

**Each row is one run** of `squeeze --seconds 10` or `12`, with 1,500 Rust players on 8 cores of a machine whose load was 20 to 120. The need that a run measures falls as the machine gets busier, so the caps are given too.

| Build | The cap, in packets a second | Answered | Within 1 s | p99, ms |
|---|---|---|---|---|
| 34c6607e | 5,330 (60%) | 100% | 99.6% | 952 |
| With the remembered limit | 5,290 (60%) | 100% | 100% | 872 |
| The same | About 4,000 (45%) | Almost none | Under 3% | A miss |
| And holding writes at once | 4,610 (60%) | 54% | 9% | A miss |
| And the clients' longer wait | 4,680 (60%) | 100% | 99% | 1,002 |
| The same | 4,060 (52%) | 33% | 5% | A miss |
| Everything, in a build with assertions | 4,640 (60%) | 100% | 100% | 809 |
| The same with 1,000 TypeScript players, and 3% stolen | 2,850 (60%) | 39% | 16% | A miss |

So the cliff is at about nine packets a second for each player, whatever share that is. The earlier runs that collapsed "at 60%" had measured a low need, and were capped at seven or eight. At 80% every run answered every call within a second. [With equal numbers](../runs/squeezes-and-failovers-again.md), TypeScript holds at 60% too. C# was only tried with 120 players, at 90%.

| | Before | After | Target |
|---|---|---|---|
| A model of a full link: the queue that is exceeded a twentieth of the time | 46 ms | 17 ms at that cap, and under 5 at three higher ones | |
| `recovery_s`; `loss_recovery_s` | 11; 3 | 1; 1 | 5 |
| `surge --players 1000 --seconds 30`: all in after the nodes are tripled | Not in 4 minutes, with 800 | 65 s, with the new placement too | 2 minutes |
| Its misses; players away for 5 s | 18,720; 133 | 4; 0 | 0; 0 |
| Its reply p99 inside | | 165 to 305 ms while players arrive, and 1,316 over all | 100, **missed** |
| `failover --players 500`: the worst gap; a watcher's | 300; 857 | 276; 852 in 14 faults, and **847; 1,434 in one** | 300; 1,000 |

The fleet's, the surge's and the failover's figures are from before the rules for stolen time. That one fault was a replica that could not send. Eight more such faults gave 305 and 846 ms, and its cause was not found. Since a player who has moved stays a minute, a later fault's victim has fewer players than it used to.
1,500 fresh storms of the simulator, on the first version, missed no bound on liveness.

## What stands in the way

- **Below nine packets a second for each player, play collapses.** Two calls, their replies, two updates and the acknowledgements take nearly eight. Going lower means that replies wait for company, and clients must be told so, or they would ping.
- **Those inside a surge wait too long.** At the largest spacing a call waits up to 50 ms for the writes between peers, beside 47 to 64 when calm. Six new nodes also brought 900 packets a second to each old one, which is a fifth of so small a cap, and a copy that is removed closes its players and does not invite them.
- **`surge --lose-zone` misses.** Its one run, of the last build with assertions, was stopped over two minutes after the nodes were added, before everyone was in. It left no figures, and the cause was not found.
- **A player who crosses needs a pass,** as above.
- `far-players` is unchanged, at 4.4 round trips and a freeze of 118 ms. Ending the freeze takes [a handover at the attachment's position](moves-and-entering.md#what-was-set-aside).

## A second reading

A third night of 30,000 had 726,000 misses, most of them from one node whose host took half its time. [One slow node](slow-nodes.md) has the causes, and which of the rules above it changed.
LIVE-20 had been weakened for nodes that return without a restart, and for those whose processors are full. It is as it was.
The rules for matches and for newcomers' waits were read, and nothing was found. The clients' longer wait was not tried again.
