# Simulating a fleet

## The problem

Every check had the three founders built in: who counts towards a commit, whose votes elect, who must have caught up.
Once voters change, a check that asks the node or the directory who they are believes the code that it is checking.

## Who the voters are

The ledger reads the rosters out of the entries as they are appended, and counts quorums with a function of its own.
A commit needs a quorum of the roster in force at that entry, or of a later one. An election needs one of the last
roster in the candidate's own log, or of a later one that is committed.

The first 600 seeds gave 19 false alarms, all in the joint step. A roster holds from the moment that it is appended, and
the primary commits by it in that same turn, before the check had seen the write. The easy mend was to let a joint roster
be committed by its successors alone. That is the very mistake that the check is there for, so a turn's writes are
shown to the checks first instead.

As before, causes are checked and not effects. Losing an entry through a bad move takes several more faults at the right
moments. But a roster logged before a quorum has the last, a vote given to a node without the log, and a copy taken from a
node that may vote are each seen at once.

| Planted bug | Seeds to catch it | By |
|---|---|---|
| `hurry-rosters` | 2 | A roster follows only one that a quorum has |
| `vote-before-catching-up` | 4 | A joiner has the entry that announced it |
| `trust-copy-without-vote` | 6 | Promise 10 |
| `never-repair` | 7 | Upkeep |
| `suspect-keeps-old-roster` | escaped 700; then 2 | A plot: the step reaches only the joiner, which loses power |
| `release-before-settled` | 424; then 42 | A plot that drains the joiner in mid-move, and a check as the copy is taken away |
| `drop-by-old-listing` | 109 | A log is emptied only on the directory's word |
| `wait-for-directory` | 439 | Liveness with two of the directory's voters gone for good |

The fault model is for each world, and the simulator is more timid: one harmed node in the whole fleet, since every node
holds the directory and a move can put any two in one world. A lost machine is that node until every world has replaced it.
With a lasting fault that leaves its node within the reach of some, service is owed but moves are not: a joiner with a
stalled disk looks well to the steward, and holds its place for ever.

Messages used to reach any node. They now need a connection that one end has asked for, which found two of the
[bugs](../runs/simulator-bugs.md): both were nodes that wanted each other and had no way to call.

## From 12 to 100 nodes

`reprise sim --fleet N W --workload bank`, with 40 worlds to a node, the tuning that ships, 0.25 ms links and 1 ms flushes.
**These were run, in simulated time.** Actors take none, and 99 worlds in 100 are empty, so a repair here is the protocol's
round trips and none of the copying.

| Nodes | 12 | 25 | 50 | 100 |
|---|---|---|---|---|
| Worlds | 480 | 1,000 | 2,000 | 4,000 |
| Idle: the median node's peers | 9 | 14 | 17 | 26 |
| Idle: its messages a second | 466 | 715 | 857 | 1,368 |
| Idle: the busiest node's | 592 | 1,219 | 2,479 | 4,966 |
| Idle: the directory's entries in 5 s | 0 | 0 | 0 | 0 |
| A node is lost: all of its worlds serve, ms | 170 | 170 | 160 | 170 |
| All have three voters, s, of which 30 is grace | 32.7 | 31.2 | 30.8 | 30.5 |
| The directory's entries for that repair | 164 | 91 | 64 | 45 |
| The busiest node's messages a second in it | 2,257 | 5,216 | 11,516 | 21,770 |
| The steward is lost: serving, ms | 170 | 180 | 170 | 180 |
| Three voters, s | 33.0 | 31.5 | 31.0 | 30.5 |
| The busiest node's messages a second | 2,097 | 5,450 | 11,507 | 28,255 |

A node has about 120 copies at every size. Failover does not grow, since each world elects by itself. Repair gets
faster, since more nodes each fetch four copies at once. An idle directory commits nothing.

The first run at 100 nodes had the new steward sending 82,000 messages a second during a repair, where the old one had sent
21,000. Every node asks for the directory's log again at each step of its move, and Raft answered each with a heartbeat to
*everyone*: the square of the fleet. The table is from after a fix for that, and from before the directory's entries were spaced
out, which lowers the rows for repairs again. [placement.md](placement.md) has those figures, and works out what would break
at 1,000 machines.
