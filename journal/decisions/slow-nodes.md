# One slow node

## The problem

The third night of 30,000 ran [the rules for strained nodes](strained-nodes.md), and had 726,000 misses where the first had 125,000. The host of one node, n11, twice took half of its time. Its partners, n3 and n4, had three or four idle cores throughout.

| When | What the logs and samples show | Why, from the code |
|---|---|---|
| Calm | n11 **did** give its leads away, and took none for 100 s. But it kept 1,000 to 1,500 players, and refused their calls | No node with any write spacing invited players, none over 200 ms gathered them, and a player who had moved stayed a minute |
| Calm | n3 and n4 spaced writes by 500 ms, and shut their entrances | A node in a cell measures two links. With one always slow, any 400 ms on the other was "its own" queue, and one such queue was remembered for 40 s |
| After a zone's loss and n4's reboot | n11 led about 900 worlds, and handed none over. n4's copies were "catching up" for 40 s | A primary gave way only to a steady voter. One was not steady for two minutes after any stutter, nor while its copies waited for that very primary |

The first guess was that n11 had kept its leads when calm too. The second was that its backlog outlived the theft by 40 s. Its partners' copies served again within 15 s of that, but it still led every world, with its replicator full.
The last column is inferred: the logs do not say whether a node was steady.

## The rules now

| Rule | What bounds it when many are slow |
|---|---|
| A node is suspect for 10 s after a first stutter, 40 after a relapse, and then 120 | Load that follows the primary goes round twice, and then once in two minutes. Half of the peers must still be steady |
| Copies that only wait for their primaries do not make their node unsteady. Those that are loading or replaying do | The copy that is offered a lead still declines if it lags |
| A node that has given way keeps to it while it stutters | Each change of mind woke every copy, on it and on its peers |
| Such a node says that it is slow, in each world that has a steady voter. Its players go even if they have lately moved, and to a node whose writes are spaced by up to 200 ms | The same half of the peers. A sixty-fourth of a world moves in a round |
| A peer that gives way is no witness of a queue, and one witness beside it is not enough, unless packets are lost too | |
| Lateness slows watchers only under full pressure. A quiet machine with half its cores idle had given them a p99 of 230 ms | |
| A copy that is catching up repeats its question after 40, 80, 160 and then 320 ms | Each repeat cost the primary a review and a round of heartbeats, for each of 900 worlds |
| A copy with under a quarter of a peer's players gets its share at once, and only a full network keeps it from inviting. This restores LIVE-20 | Small worlds that are gathered are left out. It must have been emptied to qualify again |

Remembering a lasting queue only at its second time was tried, and taken out. In the model of a link of 3,000 packets a second it raised the usual queue from under 20 ms to 28.
Handing over to any willing voter, as before, was not restored, since that was the storm of 174,000 elections. A flag in pings for "stutters now" would be plainer than two flags read together, but it would change their format.

## What it gains

**Nothing here has been measured on real nodes by itself.** Three nodes with one stopped half the time were tried, on a machine whose load was 290 to 400, and could not even let their players in.
The simulator's `voters_stutter_in_turn` and the unit tests show that the rules fire. Simulated work takes no time, so they show nothing about a backlog.

## What stands in the way

- With two voters, every commit waits for the slow one, whichever leads.
- A node that gives way still takes newcomers, and passes them on a second later.
- Pressure is full when the replicator alone is, and fewer writes to watchers do little for that.
- A node that returns while its primary is starved may say for a moment that "two of the world's copies are empty, old, damaged or lost". n3 said so of 123 worlds, and nothing was lost.
