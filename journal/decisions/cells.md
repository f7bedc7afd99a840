# Cells

## The problem

All that two nodes have to say to each other in one pass shares a packet. So what a player costs between peers depends on how many partners a node's worlds are spread over.
[Placement](placement.md) aimed at twelve, and nothing brought the number down again. A repair took any node that had room in its budget, and an empty node took a little from every other.

By count, a node of the launch night on 120 machines has about 12,000 appends and acknowledgements a second for its peers, in about 350 passes. A link with a rate *r* of them sends 350 (1 − e^(−r/350)) packets.

| Partners | 6 | 8 | 12 | 24 | 80 |
|---|---|---|---|---|---|
| Packets a second, by that count | 2,100 | 2,800 | 4,000 | 6,400 | 9,800 |

**That gain is counted, and not measured.** One machine carries about 6,000 players, which on 36 nodes is too thin for any packet to be shared. It is also small beside the 60,000 that go to players.
The [pings](slow-pings.md) were the larger part of what grew with the fleet.

## What was built

No list of cells is stored, and no format changes.

- **A new world** (`directory/src/founders.rs`) takes the most suitable node, and two of its partners that are each other's too. Strangers are taken while nodes have under six partners, or if they have about an eighth less load. This is a rule of the directory, so it waits for revision 8.
- **A plan finds the cells** (`plan/cells.rs`): the threes with most worlds, for as long as each node has six partners at most. A node with too few may give others up to nine. Partnerships that a repair is about to end do not count.
- **Leaving a cell has a price.** Load may differ by 5% within cells, by 12% before a world becomes a *stray*, and by 18% before a node gets a new partner. A repair pays the same prices, and waits for a busy node rather than take a stranger.
  Moves are tried in that order, and a node gets one new cell in a plan.
- **Strays are gathered** (`plan/gather.rs`) when nothing else waits: played worlds first, one copy at a time on each node, and none on a node that is short of time. A world keeps its primary, and gets up to two new voters in one order.
  A step may leave the load 4% worse. Two such steps are less than the 12% that would undo them, so it ends.
- **A player weighs 130 µs a second** on each copy, which is a third of what a socket and its views were measured to take. Before, a world of watchers weighed nothing.
- **The leads of played worlds are evened out by themselves** (`plan/leads.rs`), since a small world's players are all on its primary's node. Before, a sleeper's lead counted as much as 38 players do now, and leads were taken in order of id.
  So a zone that had returned was first given hundreds of sleepers. In one night its nodes had no players, while another node had 6,700.

## Figures

These are counts from `crates/world/tests/scenarios/placement/cells.rs`, which runs the real rules and plans, with moves that take no time. There are 36 nodes in three zones and 3,000 worlds, of which a fifth are played, by Zipf.

| After | Partners: mean; most | Copies on a node | Copies made | The least that it could take |
|---|---|---|---|---|
| Creation, by the rule of revision 7, with 6,000 worlds | 11.4; 13 | 499 to 501 | | |
| Creation | 5.9; 6 | 249 to 251 | | |
| Evening out the played worlds | 6.8; 9 | 248 to 254 | 24 | |
| A node's loss | 7.4; 10 | 242 to 284 | 297 | 250 |
| A new node, in another zone | 7.5; 11 | 218 to 284 | 337 | 230 |
| Instead, a zone's loss | 7.4; 10 | 358 to 394 | 3,059 | 3,000 |
| Its return | 8.1; 10 | 239 to 259 | 3,554 | 3,000 |
| Worlds scattered at random, and then gathered | From 24 to 12.2; 16 | 241 to 262 | 4,310, in 125 plans | |
| Creation on 120 nodes, with 6,000 worlds | 6.0; 6 | 150 | | |
| Evening those out, where one world is most of a node's work | 7.5; 12 | 137 to 161 | 1,306 | |

The price is evenness. After a loss, the fullest node of that zone has a sixth more than the emptiest, where it had a twentieth. **Gathering stops short:** strays that are needed for evenness stay, and each keeps a partnership.

**On real nodes the first version lost its cells in a repair.** [36 nodes with 20,000 worlds](../runs/twenty-thousand-worlds.md) had 5.8 partners, 13.8 after a zone's loss, and 22.1 during its return.
The lightest node is mostly the slowest, and so has no room in its budget. Whenever that one was worth a detour, the repair took *any* node that had room. It now waits for the lightest, or stays in its cell.
A test in which nodes fetch at four different speeds shows it, with 13.6 partners before and 7.8 after. **The fix was not run on real nodes,** and the table above is from before it.
A slow node now also gets less, so in that test a zone's loss leaves 644 to 1,071 copies on a node, against 630 to 910, until the load is evened out.
Also refusing new partners to a node that has nine held the most to 11, against 15, but left 100 nodes less even than their test allows.

## Other options

| Option | Verdict |
|---|---|
| Four partners, and seven at most | Built, by two constants. On 36 nodes it ends with 4.9 against 6.6, and 7.6 against 8.1 after a zone's return. But on 120 nodes with heavy worlds it ends with **9.1 against 7.5**, since two cells for a node are too few to even out the load. A dead node's players would also land on four |
| Cells by a formula over the nodes' ranks in their zones | It needs no state, and a zone's return would restore it exactly. But one node more or less shifts every rank, and half of a zone's worlds would move. Not built |
| Cells by consistent hashing | A join moves little, but the arcs are uneven, and no choice among so few cells could make up for that. Not built |
| A table of cells in the directory | A new kind of replicated state, which would have to be repaired like the worlds. Not built |
| A concave cost on each link, and single moves downhill | From scattered worlds there is no slope, and the last steps need two copies to move together. Not built |
| Only lowering the limit from twelve to six | It does nothing for repairs, which were what added partners |

## Wrong guesses

- We took every node to share worlds with all the others from the start. A new cluster had eleven partners. The rest were links for other things, and what repairs left behind.
- We trusted a test whose moves take no time.
- We expected fewer partners to be better without end.

## A second reading

- **A gathering could put two voters in one zone,** until its second step. Of the two that were to leave, one that lagged went first, and a played world's slower replica nearly always lags. The zone now comes before lag. This was found by reading, and has only a unit test.
- **A world's cost as a lead jumped at 60 ms a second,** so that other leads moved when its work wavered there. It now changes by degrees, up to three times that.
- **Other shapes come to rest:** 7 to 17 nodes of two sizes, in no zones or in one to five, placed by the old rule and then upgraded, drained and bereft of a node. Weights that wavered by a twentieth then brought one move in 28 cases.
  With 600 worlds, an upgrade makes 217 copies in three zones, and 554 to 685 in four, five or none. A fleet with one or two named zones is hardly gathered, and keeps 7 to 11 partners.
- **The night of 30,000 had no storm of moves.** Its 143 in the calm were nearly all one burst, when the worlds came of age, against 163 before cells and 72 in another night. The 289 in the faults followed a zone's loss, against 237 and 210.
- **Each change of the directory is still checked before it is used** (ORD-16), by the checksums of the changed worlds' rows. Only the sweep of the rest is slower: 8 KiB for each view of a large directory, and not 128.
- **A storm's failure was older than cells.** A copy of the directory whose executor hangs skips from one snapshot to the next, and each skip forgot how long it had stood still. So its node kept the worlds whose messages it could not send.
  `senders_directory_hangs_and_reloads` failed in 6 of 6 seeds, and now in none of 16. The storm's own seed was not run again.
