# One slow node

## The problem

The third night of 30,000 ran [the rules for strained nodes](strained-nodes.md), and had 726,000 misses where the first had 125,000. The host of one node, n11, twice took half of its time. Its partners, n3 and n4, had three or four idle cores throughout.

| When | What the logs and samples show | Why, from the code |
|---|---|---|
| Calm | n11 **did** give its leads away, and took none for 100 s. But it kept 1,000 to 1,500 players, and refused their calls | No node with any write spacing invited players, none over 200 ms gathered them, and a player who had moved stayed a minute |
| Calm | n3 and n4 spaced writes by 500 ms, and shut their entrances | A node in a cell measures two links. With one always slow, any 400 ms on the other was "its own" queue, which is remembered for 40 s |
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

Three real nodes had 13 worlds and 35 players. One was stopped half the time, in slices of 20 to 100 ms. For two voters, one node was killed, and the partner was made to stutter for 5 s first.
**Each cell is one run, of all the rules together,** on a machine whose load was about 200. The night's build was optimised, and the new one had assertions.

| The stopped node | The night's build | Now |
|---|---|---|
| Three voters: its leads | Gone within 5 s | The same |
| Its players | 10 of 14 stayed, and waited 14 to 25 ms | All gone within 5 s, and waited 5 to 13 ms |
| Two voters: its leads | All kept, for the 18 s | Gone within 8 s |
| Its players | All stayed | All gone within 11 s. Calls still took 30 ms, since they need its disk |

**No run had a backlog, or a spacing.** Runs with 782 and 1,471 players could not let them in on so busy a machine, and simulated work takes no time. So the rules for queues, pressure and repeats rest on the logs and the code.
`voters_stutter_in_turn` first had the real stay of a minute, and then broke the simulator's check that players are gathered 20 s after a storm. A minute's stay cannot meet that, so it has 9 s, like `lead_keeps_changing`.

A fourth night ran these rules, with other changes and other thefts. It had 117,000 misses, against 726,000 and the first night's 125,000. Its worst gap was 23 s, at the reboot, and a node that lost three cores shed all its players.
Its calm p99 was 0.8 s, which is still worse than the first night's 0.5.

## What stands in the way

- With two voters, every commit waits for the slow one, whichever leads.
- A node that gives way still takes newcomers, and passes them on a second later.
- Pressure is full when the replicator alone is, and fewer writes to watchers do little for that.
- A node that returns while its primary is starved may say for a moment that "two of the world's copies are empty, old, damaged or lost". n3 said so of 123 worlds, and nothing was lost.

## A seat beside a slow node

These rules broke LIVE-23, which [the last promise check](../runs/promise-check-at-the-end-of-revision-8.md) found. A primary gave up a silent voter's seat only if both survivors were willing to lead. A node that has given way now stays unwilling while it stutters, and for a while after.
So the seat stayed for as long, and if either survivor rebooted meanwhile, the world waited for the dead machine. On real nodes f116f0ee gave the seat up in 3.2 s, and 94ea0e5d had not after 15 to 30 s, in two runs each.

The rule had asked the wrong question. The world needs both survivors to vote, and only one to lead. It now asks whether they can vote, as the judging of obstacles already did. The scenario is `machine_dies_beside_a_voter_that_stutters`, which failed 3 seeds of 3 before and passes 20 of 20.

A second reader found no loss, and two waits. Once the seat has gone the world needs both survivors, so it waits if the slow one then dies, as [it would for a healthy one](absent-voters.md).
And a ping cannot tell a peer that stutters from one that is both leaving and unsteady. So a seat may be given up just before a survivor exits, and the world then waits for that survivor. To tell them apart would change the ping's format.
