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

## The rules in full

This is the manual's text at efa92482. The manual now gives only what a user acts on.

### When a copy makes no headway

A node whose disk is stalled or full counts as away: it is given nothing, is listed as not up, and after the grace period its copies are made elsewhere.
So are those of a node whose copy of the directory is stuck.

One voter or joiner is replaced, if another node can take it, once its world has served for a grace period while it has not served and has come no further.
That covers a copy that has hung, has stopped for good, keeps falling behind, or cannot reach its primary. Its node is then the last choice for that world, for twenty grace periods.

- A slow rebuild is left alone. Each piece that is fetched, shard that is read and entry that is run is headway, and any one step has a second more for each 10 MB of the world.
- A world that does not serve is left alone, so [a poison input](../../docs/operate/recovery.md#a-poison-input) moves nothing. So is one with four stuck copies.
- A joiner that cannot reach the primary first asks a voter that it does reach to take over. A primary that no longer hears from the directory is taken over from.


### Worlds

`reprise publish` creates a world that is new, and so does `reprise world create`. `reprise world
delete` asks you to type the name, unless it is given `--yes`. The world first commits an *end* in its own log, after
which no copy runs anything, and sends its archive all that came before. Only then is its name freed, and each node
removes its files when it hears. The name can be used again at once, for a new and empty world, whose positions begin beyond the old one's.

If the world has no primary, or its archive is failing or has been given to other voters but not to the primary, the command says so and changes nothing. `--force` needs neither,
and the archive may then lack writes. If no end can be committed, it has each voter *abandon* the world, by a record in its own log. All but one must do so or
have been [declared lost](../../docs/operate/recovery.md#a-machine-that-is-gone-for-good), since two could go on serving it. If one has a new disk that is not yet seated, all must, since its old machine could be the second. Otherwise the command names them, and changes nothing. A deletion
that is cut short after the end is finished by the world itself, or by running the command again. A world that has stopped,
or is in a long call, is deleted like any other.

Each world has a random *nonce*, which its status shows. A command that deletes, overwrites or copies a world looks that up first, and
[sends it with every request](../../docs/reference/http.md#which-world). So a request that arrives late does nothing to a later world of the name.

A world is placed on the nodes with the least load: their copies, their worlds' memory, and their
reducers' work, each evened out by itself. One copy weighs as much as 1% of a machine's memory or of a
core. So worlds that turn out hot or large are moved apart, and the quiet ones make up the numbers.
Whether a node has room is judged by [all that its copies take](../../docs/reference/limits.md), and not by their rows alone.
The work of sockets and views is not weighed. Nothing moves for balance while a repair or a drain is
waiting, or a node is in its grace period. Primaries are evened out by hand-overs, among the nodes
that have been up for ten seconds, so a `reprise failover` may later be undone.


### Limits

- A world that is created in the seconds before the directory learns of a machine's loss may be placed
  on it. If another of its voters then reboots before the repair, it waits for `reprise node lost`. If two
  of its machines were lost it cannot start, and its creation is not acknowledged. Declare them lost, delete it with `--force`, and create it again.
- A node keeps its epoch and its vote in each world that it has once held, until that is deleted. Of deleted worlds, it and the directory keep only the runs of their ids.
- No one has the address of a node that was retired before revision 5, or that was listed only in what an
  [accepted loss](../../docs/operate/recovery.md) gave up. It hears if it knows a voter of the directory, or its `--join` names a running node. Otherwise stop it.
- [What would break first at 1,000 machines](placement.md#at-1000-machines).
