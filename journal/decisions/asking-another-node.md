# Silence starts a question, and not a move

## The problem

A client pinged after 80 ms and left 120 ms later. On a full network one stall of 400 ms moved 853 of 1,500 players, and a world with 80% of the packets that it needed answered nothing. At 100 ms and 1% loss a player moved up to 20 times an hour for no reason.
Each node had its own back-off. In a night of 250,000 players who had been given 120 URLs, every node took the same 2,400 connections a second, whatever its worlds.

One timer decided two things: when to look for another node, and when to give up this one. The first should be quick and the second sure.

## The options

| Option | Verdict |
|---|---|
| Longer time-outs | They remove the collapse, and a dead node's players wait 11 s |
| Ask another node over HTTP, as [first specified](protocol-minor-3.md) | Not built. It is three round trips, and the move is then four more. Each client would need an HTTP request, and one behind a proxy does not know its node's URL |
| Open a spare WebSocket, and ask on it | Not built. One more round trip, and a stranger's first message would no longer have to be a hello, which is what bounds its frames |
| Move once a spare socket is open, with no question | Kept only for older nodes. By arithmetic, two losses of one packet would still move a player about four times an hour |
| **Open a spare WebSocket, whose node speaks unasked** | Built. The verdict comes with the upgrade, and the socket is the one that the client moves to. Invitations and `CutOff` use the same mechanism |

[The clients' page](../../sdk/client/README.md) has the rules. The reasons for some of them:

- **A node that is said to be alive is still left,** after 600 ms. To the client, a change of its address looks the same as a lost packet, and only time tells them apart.
- **The round trip is the lower of the last two probes,** and any prompt answer lowers it. An average would stay high for many probes after a squeeze, and slow the next failover. Only `Probe` is timed, since a `Pong` may come unasked.
- **The back-off is a third of the search's age,** and not a count of failures. So it is the same for three URLs and for a hundred, and the wait after an election is in proportion to the election.
- **Of two sockets that are opening, the newer makes way.** The first then finishes however far its node is. The Rust client used to give it up from 100 ms on.

## What it gained

`far-players`, one run of 60 s with 40 players for each link and client, on eight cores of a machine whose load was 130. That is 0.7 player-hours for each cell, so 0 means under about 1.5. Players hear four changes a second.

| Round trip; loss | Needless moves an hour at f116f0ee: Rust; TypeScript | Now: Rust; TypeScript; C# | Spare sockets an hour | Reply p99, ms |
|---|---|---|---|---|
| 100 ms; 1% | 20; 8 | 0; 0; 0 | 29 to 32 | 445 to 467 |
| 100 ms; 5% | 180; 57 | 0; 0; 3 | 128 to 149 | 763 to 822 |
| 250 ms; 2% | 125; 17 | 0; 0; 0 | 30 to 48 | 999 to 1,061 |

The earlier figures are from another rig. A stall of 2 s moved no one, where it had moved nearly everyone. The run had stretched waits of up to 4 s, which are now 2.
The gain of each rule by itself was not measured.

`failover` with 500 players, one run, with each fault dealt once to the primary and once to a replica. The nodes had their own changes for a full network, so the gain is not the clients' alone. The build before both had a worst gap of 332 ms, in one such run.

| | Kill | Pause | `isolate` | `one_way` |
|---|---|---|---|---|
| The worst gap, ms | 145 | 275 | 297 | 300 |
| That of a player who only watches | 104 | 857 | 223 | 847 |

A kill just after a squeeze was not measured.

## What it costs

- A false alarm is a handshake: about as many as there used to be moves, with no session or view.
- A client that hears nothing pings every 700 ms, where it was every second.
- A game hears of a lost network after five seconds, and no longer after 200 ms.
- A change of address has a reply p99 of 1.9 to 3.5 s at 100 ms and 1%, which is worse than Rust's 1.0 s was, and about as bad as TypeScript's 4. It came 10 s after a stall, so some players' waits were still stretched.

## Wrong guesses

- Stretched waits of four seconds, a back-off of eight, and a round trip with no limit each seemed modest. Together they kept a simulated player out for over 20 s of calm. They are now two, four and one.
- At first a node that does not serve the world only came a second later in the order. In a long outage that is still one attempt in four. A client now keeps to its world's nodes while any of them answers.
- The benchmark's players were thought to behave as the shipped client did. But they told the core that a frame was part way in after every read, so watchers were up to three seconds more patient.

## What stands in the way

With four changes a second, TCP mends a loss by its timer and not by the next packet, and that is the reply's p99. Only redundancy would lower it. A client could learn of a new address from its system, and move at once.

## A second reading

**Found and mended.** Any refusal put off the asking of a stranger. So if a world moved away from two nodes that were then retired, and its third was cut off before it heard, that one refused for ever and the client asked no other. A fresh seed of the simulator then found the same for a client that had been told of only one node, before its world grew. One node's word is now never enough.
A move needs a majority, and those who knew of it would say so. A refusal now counts only while most of the world's nodes are in reach, which leaves the loss of one zone as it was.
`one_node_that_keeps_refusing_does_not_keep_a_client_from_asking_where_the_world_is` failed without that, and is replayed in all three clients.

**Tried, and held.**

- 18 players on this TypeScript client and 6 on f116f0ee's, with three calls in flight each, while nodes were paused and killed. The cluster was of f116f0ee, and then had one, two and three new nodes. In 79,000 calls and 740 connections each call ran once and in order, no view was behind a reply, and no event was missed or repeated. The other two clients did not meet an old node.
- The storms with their rare paths, with the fix above, and seeds 820,000 to 820,399 without it.
- A socket with no hello is closed after five seconds, whatever it sends. Of 2,000 at once, the last had gone after eight. They count towards the limits on connections, as before.
- By reading: only the link that has the hello is sent calls or feeds the view. Each socket has its own slots for decompression, 249 of 48 bytes, and a frame may come to 2 MiB.

**Left.**

- During a fault, `Standing` tells someone with no token that a named world exists, and the numbers of its lost nodes. The page on security now says so.
- An older node gives no proof, so each move from one counts as a false alarm. With a fault every four seconds, a player came to wait 1.6 s before leaving, where the older client took 0.2 to 0.7.
- A server that makes matches by one private URL is now given that URL back, in place of the nodes' own. It cannot be told from a proxy's.
- `squeeze`, once, at a load of 250: 99.5% of calls were answered within a second at 80%, and **2% at 60%**, with none wrong. The calm need came out at 6,605 packets a second, where [it had been](full-nodes.md) about 8,500. So the second cap was 47% of that, which may be the whole cause. It wants a quiet machine.
