# Placing worlds, and what grows with a fleet

## The problem

4,000 worlds on 100 machines, with nothing that grows as the square of either. Three things would have:
every node pinging every other, every node's reports being replayed by every other, and each new world
being placed by reading all the others. We later accepted a small one: [each change to the directory is audited](auditing-the-directory.md#what-it-costs).

## Who pings whom

A node pings those it shares a vote with, 50 times a second. With 120 copies on each node, placing by
load alone makes that most of the fleet. So a node that has a dozen partners is given no new one, unless
a repair needs it. These are counts from `crates/world/tests/scenarios/placement.rs`, which runs the
directory's real rules and plans, with three zones:

| 100 nodes, 4,000 worlds | Partners | Copies on a node | Moves for a new node's 120 | Partners after a loss and a join |
|---|---|---|---|---|
| No limit | 66 to 67: all in other zones | 117 to 122 | 124 | 66 to 67 |
| Limit of 12 | 10 to 13 | 117 to 122 | 191 | 12 to 26 |

The limit costs moves, since a newcomer cannot take from everyone and the rest shuffle along. It saves
four fifths of the pings, and three machines that die together are less likely to be some world's three.

**Too few partners was the first result.** Twelve real nodes and 400 worlds came out at exactly 100
copies each, in four fixed threes: ties were broken by id. All of a dead node's players, elections and
repairs would have landed on two machines. Ties now go to the node that shares least with the others,
and twelve nodes have eight partners each.

## Who replays the directory

Everyone, since that is what lets any node send a client on, and start its worlds, with the directory
down. Each entry therefore costs a message to every node, and so the number of entries must not grow
with the fleet. Loads go to the steward in memory. It logs a world's weight only when that has changed
by a quarter, and at most 32 in a plan. Nodes without a vote compare hashes with the voters but log
none of their own. An idle fleet's directory commits nothing.

A new world is placed by the directory's own rule, so that 400 created at once see each other. Each
node has a row with its totals, so that reads the nodes and no worlds.

## Load

Copies, memory and work are each squared and summed. A plain sum would call one hot world and five idle
ones equal to two hot ones, and leave them together. A move must gain more than the square of the
world's own weight, or worlds would go to and fro.

- Work was first read from the figure that times snapshots, which counts a reducer under 100 µs as 4 µs.
  A world could fill half a core and look idle. We found that when the real-process test of hot worlds
  failed. It then failed again because its worlds used 1% of a core, and that was the test's fault.
- A plan that used the second-best node while the best was busy took 115 moves to give a thirteenth node
  100 copies. Waiting takes 101.

## From 12 to 100

Run in the simulator, with the settings that ship: `reprise sim --fleet 12 400` and `--fleet 100 4000`,
once each. Its actors take no time and its worlds are tiny, so the times are those of the protocol alone.

| | 12 nodes, 400 worlds | 100 nodes, 4,000 worlds |
|---|---|---|
| Idle: the median node's peers, and its messages in a second | 9; 469 | 23; 1,292 |
| Idle: a directory voter's | 11; 551 | 99; 5,046 |
| Idle: the directory's entries | 0 | 0 |
| A node is lost: until its worlds serve | 180 ms | 170 ms |
| Until they have three voters, after the 30 s of grace | 2.5 s | 0.35 s |
| The directory's entries meanwhile | 67 | 5 |
| The busiest node's messages in a second meanwhile | 1,710 | 9,448 |
| The same when the steward is the one that is lost | 1,509 | 11,994 |

Repair is quicker in the larger fleet, where more nodes each take their four. The median node has more
peers than the table above would suggest, which is 13 and the directory's 3. We have not found out why.

**The first run at 100 had two bursts that 12 did not show.** The last two rows were 32,000 and 82,733.

- Each world reported its move in an entry of its own, which went to 99 nodes. The directory's entries
  are now spaced by the size of the fleet, so its primary sends at the same rate in any: 8,186 and 63,713.
- What was left was a square. After an election every node asks the new primary something, and the `raft`
  crate answers each with a heartbeat to everyone. Those now go only to the voters and to whoever asked.

[Real machines](../runs/real-fleets.md#from-12-to-100) later bore out most of this table.

## At 1,000 machines

All of this is extrapolated, for 40,000 worlds. Nothing was run at this size.

1. **The directory's voters break first.** Each pings every node: 50,000 messages a second out and as
   many in, on the one thread that also replicates its own 120 worlds. At about 8 µs a send and 4 a
   receive that is 60% of the thread, and each pass of its loop looks at all 1,000 links. Its own worlds
   would miss their latency long before that, perhaps from 300 machines. The cure is to ping once a
   second on links that carry only the directory, and to give those three nodes no worlds.
2. **Each directory entry is 1,000 sends**, and as many acknowledgements and commit notices: about 20 ms
   of that thread, in one piece. Entries would be 200 ms apart, and so creating a world would take that
   long. The heartbeats that are no longer sent are still made, a million after each election. The cure
   for all three is to pass the log down a tree of read copies.
3. **The plan is a square too.** Balancing tries every copy on every node: 1.2 million sums at 100
   machines, and 120 million at 1,000, which is seconds for each plan, on a job's thread. Repairs would wait
   behind it. Trying only the lightest few nodes would make it linear.
4. **The directory's size** is about 200 logical bytes for each world, so 8 MB on every node. That is fine.
   `reprise world list` would need pages.

A node's own pings, its repairs and the time that they take stay as they are at 100.
