# Telling a slow peer from a dead one

## The problem

With 90% of the packets that it needed, a world answered every call, and with 80% none. Three of the loops that fed that were in the nodes.

1. A peer was lost after 160 ms, and TCP sends a lost packet again after 200.
2. A copy that had lost its peers closed every player, and each came back with a handshake.
3. A gateway proposed a call again after 250 ms, into a link that still held it.

[The night of 250,000 players](../runs/where-the-time-goes.md) showed a fourth. At a mean flush of 7 ms, on cores that were 90% full, a starved log thread passed for a stalled disk. That moved the node's primaries, and closed 555,000 players.

Longer time-outs remove the cliff, but a dead node's players then waited 11 s. The missing rule was that **silence counts only against what the link has lately needed.**

## The time-out

| Option | Verdict |
|---|---|
| TCP's smoothed round trip and variance | Not built. One pause of 150 ms would lengthen the next failover |
| The least round trip of each 100 ms, whose peak fades | **Built.** A pause or a lost packet changes nothing, since the newest ping of a burst is prompt |
| 160 ms and three round trips, with a half-life of 200 ms | Built first. In the simulator links still went down under a cap, and a failover 1 s after it took 0.4 to 1.2 s |
| 160 ms, the path's length and six times its queue, with a half-life of 100 ms | **Kept.** No link goes down in `network_is_squeezed`, and 1.5 s after it a silent primary is replaced within 300 ms |

It is never over 1.5 s, which is below the 2 s that drop sessions. A connection is now replaced after 2 s of silence, not 1. A handshake has 1 s for each step and 4 s in all, since four round trips of 400 ms never fitted in one.

**A node that misses all its peers suspects itself.** The first design froze its links' clocks. The one that was kept needs no second rule: what every link has in common, the least of their waits, counts as each one's round trip.
"Most links" would be wrong, since a lost zone can be most of a node's links. Such a node's copies are cut off after the usual 160 ms, so that `isolate` is no slower, but it drops no message and calls no election.

## Holding players

A copy that is cut off sends `CutOff`, and keeps its sockets for 5 s. The hold goes on while the copy catches up, or the first round trip after a cut would begin to close them. Calls wait in the gateway meanwhile: a copy that has been away may not have heard that its world was closed.
Clients of minor version 2 are closed as before, since nothing else would move them.

## Evidence of loss

| Option | Verdict |
|---|---|
| A wait that grows with the link's lag | Not built. It is a better guess, and still a guess: the commit may wait on another link |
| A later call has been answered | Not built. The scheduler reorders callers, and the last call has no later one |
| The trace that large inputs already had | **Built.** It follows the gateway's inputs to the primary, and comes back once this copy has run the log as far as that then went. It needs no new message between nodes |

A gateway asks after 125 ms and repeats after 250, so on a healthy network a lost call waits no longer than it did.

## Kills, pauses and stalls are no slower

`failover --players 500 --gb 0.02 --repeats 1` on 8 cores, one run each, with the new clients in both. The old nodes' run was the noisier, so this shows no gain. `cut`, `one_way` and `isolate` were [timed later](#a-second-reading).

| Worst gap, in ms | Healthy p99 | Primary: kill | Pause | Stall | Replica: kill | Pause | Stall | `watcher_gap_ms` |
|---|---|---|---|---|---|---|---|---|
| Nodes of 87592ab2 | 36 | 158 | 278 | 228 | 167 | 288 | 68 | 852 |
| With all of this | 11 | 80 | 238 | 183 | 114 | 271 | 68 | 847 |

## Disks

A stall that ends by itself within 960 ms is a false alarm. From the second in a minute, each doubles the limit, up to 960 ms. A node whose writes are [spaced out](full-nodes.md) gets that spacing besides.
A stalled copy that still runs what the others commit waits 500 ms before it closes anyone, and one that does not holds its players. This is tested in a model and the simulator. **No full night has been run with it.**

## A second reading

**Found:** a hold can turn into a notice, as when the copy is still behind after 5 s. If it then recovered, the players who were left never got `CutOff(false)`, and went on looking for another node. Their calls had also been let go before the copy knew whether its world was closed.
The gateway now remembers that it has told them, and both last until the copy serves.

**Read, and not broken:** a trace is asked for again at every sweep and ends with the epoch, and f116f0ee answers one. A held player's query closes the socket, a hello is refused, and a token's lease does not depend on the hold.

**The cuts were then timed,** with `failover --players 500 --gb 0.02 --repeats 2` on 8 reserved cores of a machine with a load of 50 to 300. These are the ranges of three runs. Only the last two rows took turns, and neither has this reading's fixes. No run lost, doubled or missed an action.

| Worst gap, in ms | Primary: cut | One way | Isolate | Replica: cut | One way | Isolate |
|---|---|---|---|---|---|---|
| Nodes and clients of 87592ab2 | 294-416 | 287-744 | 273-329 | 255-267 | 252-415 | 269-332 |
| Those nodes, with the new clients | 279-724 | 868-1,629 | 338-395 | 476-854 | 1,334-1,681 | 308-360 |
| Both new | 276-298 | 257-400 | 288-353 | 269-368 | 275-414 | 297-455 |

The worst of all fell from 744 to 455 ms. **But a replica's cut or isolation seems to cost up to about 100 ms more.** In the slowest of those waits the client left 30 to 45 ms later, and took longer to connect and be answered. The cause was not found, and a quiet machine should time it again.
The fault test's squeeze, by `tc`, broke no promise in seven episodes.

**Left:** since a connection is replaced after 2 s and not 1, a cut of 0.6 to 2 s waits longer for TCP's next attempt. That was reasoned, and not timed.
