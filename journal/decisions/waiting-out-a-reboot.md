# Waiting out a reboot on one socket

## The problem

With a zone gone, a world stands still while either of its two voters [reboots](a-reboot-beside-a-lost-zone.md). In the night of 30,000 its copies were seated in 7 s, and its players waited up to 23.
Clients that were refused dialled again each second, over TLS, which took a whole core of the surviving node.

A launch night of 6,000 players on twelve shared cores was tried first. It collapsed before any fault, with 9% of its time stolen, and showed nothing.
So `squeeze --only reboot` was written: 30 worlds on three nodes, each capped at twice the packets that it needs when calm. One machine falls silent, and 8 s later another does for 6 s and comes back without its mark.

It showed four costs, of which the night's profile had named only the first.

| What the survivor paid for, while it could serve no one | The rule now |
|---|---|
| A returning player was refused, and dialled again | Their hello waits for up to 10 s. The client is sent `CutOff`, and goes on asking other nodes |
| Its own players were all closed at 5 s, just as the other node's gave up their links | It keeps them for 10 s |
| A client with a call waiting pinged every 80 ms and a round trip | A node that has said `CutOff` is pinged every 700 ms |
| With both other nodes silent, each client opened a second socket to the survivor | None is opened to a node that is refusing on one. A proxy's URL is still dialled again |

A node that was starting also told spare sockets nothing, which means that it serves. A client would leave its place for that, and be refused. It now says that it refuses, until its copy does not.
No message is new or changed.

## Which hellos wait

| Option | Verdict |
|---|---|
| Every refused one | Not built. Behind a load balancer, a client could fill its three sockets with nodes that refuse while another serves |
| The client holds its hello on a node that has refused it | Not built. Its two spare sockets would leave none for the third node, and a socket with no hello would have to be kept longer |
| **Those that resume a session, at a copy that has no primary and misses at most one voter** | Built. Another node is then unlikely to do better. An isolated, lagging or leaving node refuses at once, as before |

A hello that waits has proposed nothing, and all its checks are made when it is let go. If its client has moved meanwhile, the world refuses it by its attachment number, like any that was delayed.
A stranger can claim any session, and so hold a socket for 15 s in place of 5, while a world has no primary. A gateway holds 4,096 at most, each once, and they count towards the limits on connections.

## What it gains

`squeeze --only reboot --players 3000`, on twelve cores that were kept for it, of a machine whose load was over 200. Old and new took turns. The hosts stole 0.2 to 3.4%. No run had a wrong answer.

| Nodes | Clients | Runs | The longest wait, s | The survivor's packets a second, in the outage's middle | Dropped a second, at its end | Calls answered in 1 s, from 2 to 4 s after the start |
|---|---|---|---|---|---|---|
| Old | Old | 4 | 11.8; 12.0; 12.2; 13.6 | 14,000 to 15,000 | 2,400 to 4,900 | 18 to 41% |
| Hellos wait | Fewer pings | 1 | 13.5 | 11,400 | 5,300 | 20% |
| New | Old | 1 | 14.3 | 14,700 | 1,100 | 50% |
| Old | New | 1 | 14.1 | 6,800 | 2,400 | 31% |
| **New** | **New** | 3 | **9.8; 10.1; 10.2** | 6,700 to 7,400 | 0 | 67 to 97% |

The node was away for 6 s of each wait, so the rest fell from about 6 s to 4. **No part gains by itself.** The guess was that holding hellos would be enough, and it changed nothing.
The longest wait is that of a connection which has lost packets at the cap, so it falls only once nothing fills the network. The clients of f116f0ee are refused as before.

## What stands in the way

- **Every player ends up on the survivor.** A rebooted node that is ready soon used to get some by the luck of their retries. A large world's are then invited back, but a small world's stay a minute. In these runs the survivor stayed near its cap, with a reply p99 of up to 700 ms, where two of the old runs' had under 100.
- A client that knows only one node, and is held there, asks a stranger after 10 s in place of 5.
- The rest of the wait is the backlog: 3,000 players' six seconds of calls, and their views, through one capped node.
- In a cluster of more than three nodes, a client asks a stranger once most of its nodes have been silent for 5 s, and gives up its place to do so. So a slow reboot still costs the survivor a handshake for each player every 5 to 10 s.
