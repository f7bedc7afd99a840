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
more, or has said that it is slow. [docs/reference/limits.md](../../docs/reference/limits.md#keeping-players-spread) has the numbers. The rule replaced the clients' own
move to a new read copy, and the lagging copy's closing of everything.

These were weighed on paper, and not built.

| Option | Why not |
|---|---|
| Each copy tells the others its count and its lag, and the fullest pushes its excess | The sender acts on old news of the receiver, so it can push players to a node that has just died or stalled, and two senders can swamp one receiver. It needs messages whenever a count changes. With stealing the receiver sets the rate, and a dead node asks for nothing |
| A message for the counts | Not needed. Sessions are replicated state, so every copy already knows how many each node has |
| Close the connections that should move | It would move old clients too. But a client that is held to one node, or sits behind a balancer, would come back and be closed again for ever |
| A new message, `Move` | A client ends on a message that it cannot read, and a node refuses a version that it does not know, so one of the two would have to be upgraded first. An old client takes a list that names one node twice for a plain list |
| A longer time-out for silence | A paused node and a busy one look alike, so it would add as much to every failover |

So a gateway that is silent for 200 ms still loses its players, though they now come back. We tried doubling a client's patience whenever the
answer to a ping took over half of the time allowed. In four runs of `failover` on a busy machine, the worst gap for a paused replica was then 564
to 602 ms, where the old code had 341 to 377. Clients that had lately seen a slow answer waited twice as long for a dead node, we think. It was taken out.

## What else it took

- **A quiet view has an old position**, perhaps older than the next node's history, and would be reloaded by a move that the player
  did not need. The gateway sends an empty update first. It knows the position only as of the last changes that it was given.
- **A node that clients cannot reach may be healthy in its peers' eyes**, and goes on inviting. The simulator showed it in its seed 119, where it
  keeps clients from a copy that it has corrupted. Clients decline for twice as long after each invitation that came to nothing.
- **Inviting each player by an independent draw overshoots.** In seed 42182 both of two players moved together, five times running. A node's
  gateways now count down together, and ask no more than were invited.
- **The directory's list of a world's copies can be out of date.** At first a gateway dropped an invitation from a copy that was not listed as ready.
  In one seed the directory lost its majority for good just after a world had moved, and the new voter never got a player. Only a copy that serves
  invites, so the gateway now takes its word.
- **Closing gradually is no kindness on a copy that has stopped executing.** It answers pings, so its last players would have waited for over four
  seconds. A replica that is 960 ms behind now closes every connection. That bound was reasoned, and is not in the measurements below.
- **A player who has just arrived is not invited.** We guessed that second moves were what had lengthened the gap above. That was wrong: it stayed
  at 566 and 572 ms. The rule is kept, since such a player may still be waiting for their answers.

## Measured

Three nodes and the players shared one 8-core machine with other work, so the steady reply p99 was 40 to 73 ms. Each row is one run of
`rush --seconds 20 --pause` over 20 MB of state, made before the last of the changes above. No run had a wrong answer or reloaded a view.

| Players | Nodes and clients | `refused` | `recovery_s` | `fullest_node_share` |
|---|---|---|---|---|
| 1,500 | Old | 0 | 0.75 | 0.53 |
| 1,500 | New, twice | 0 | 0.5 | 0.35 |
| 1,500 | New nodes, old clients (`--seconds 10`) | 0 | 1.5 | 0.50 |
| 2,000 | Old | 0 | 0.5 | 0.51 |
| 2,000 | New | **1,733**, after the stall of the disks | 0.75 | 0.35 |

Only the pause left the old code uneven: at these sizes the bursts and the stall did not. With the machine starved outright, 1,500 players could
not all get in to the old nodes. They got in to the new ones, which stayed under 0.37, but 27,135 actions were refused and 138 views reloaded.

**Whether `failover`'s worst gap has grown is not settled**, since the other work moved it more than the change did. With 1,500 players, a paused
primary and then a paused replica gave 245 and 224 ms in the one quiet run, and 340 and 410 in another. The old code, in four busy runs, gave 435
to 496 and 341 to 377. A run of eight faults in a row gave 886 ms against the old code's 384, with the longer patience still in; its victims had some four
times as many players to lose, since players now come back to them. It needs a quiet machine.
