# Keeping players spread

After one stall nearly all of a world's players were on one node, and stayed there. `./x bench rush --pause` shows it: a
replica that is paused for a second loses its players, and nine seconds later the nodes had 12, 697 and 791.

## Why they gathered

- Nothing ever brought a player back. Clients spread themselves only when the list of nodes gained a name.
- A client tried next the node whose last failure was the oldest. Clients that had been through the same faults all chose the same one.
- A copy that was 480 ms behind closed every connection at once. One that was 100 ms behind kept them all, and refused their calls.
- A stopping node was meant to close its connections one by one. It did not: an earlier arm of the same `match` made the flag for that always false.

## The rule

It is work stealing. A copy that is prompt invites a few players at a time from the peer that can best spare them: one that has clearly
more, or has said that it is slow. [docs/LIMITS.md](../docs/LIMITS.md#keeping-players-spread) has the numbers. The rule replaced the clients' own
move to a new read copy, and the lagging copy's closing of everything.

These were weighed on paper, and not built.

| Option | Why not |
|---|---|
| Each copy tells the others its count and its lag, and the fullest pushes its excess | The sender acts on old news of the receiver, so it can push players to a node that has just died or stalled, and two senders can swamp one receiver. It needs messages whenever a count changes. With stealing the receiver sets the rate, and a dead node asks for nothing |
| A message for the counts | Not needed. Sessions are replicated state, so every copy already knows how many each node has |
| Close the connections that should move | It would move old clients too. But a client that is held to one node, or sits behind a balancer, would come back and be closed again for ever |
| A new message, `Move` | A client ends on a message that it cannot read, and a node refuses a version that it does not know, so one of the two would have to be upgraded first. An old client takes a list that names one node twice for a plain list |
| A longer time-out for silence | A paused node and a busy one look alike, so it would add as much to every failover |

So a gateway that is silent for 200 ms without warning still loses its players, though they now come back. Where there is a warning the
client heeds it: an answer to a ping that takes over half of the time allowed doubles that time, until an answer is quick again.

## What else it took

- **A quiet view has an old position**, perhaps older than the next node's history, and would be reloaded by a move that the player
  did not need. The gateway sends an empty update first. It knows the position only as of the last changes that it was given.
- **A node that clients cannot reach may be healthy in its peers' eyes**, and goes on inviting. The simulator showed it in its seed 119, where it
  keeps clients from a copy that it has corrupted. Clients decline for twice as long after each invitation that came to nothing.
