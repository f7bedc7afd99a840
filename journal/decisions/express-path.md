# An express path round Raft

[The rules](../../crates/replication/README.md#the-express-path) say what it is. This page says why it has that shape.

## The problem

A small world makes about one log entry for each action, and each entry gave its three copies about ten turns: a proposal, two appends, three flushes, two acknowledgements, and the commits.
Each turn looked up the copy, built the `raft` crate's protobuf messages and its `Ready`, and sent messages of their own, each with an envelope. One replicator thread carried about 8,000 actions a second.
A node of the launch night must carry 20,800 with a zone lost, which is 48 µs for each.

A prototype showed that a flat table and one frame for each peer would save about half. It lacked lives, bounds, the second count, heartbeats and read copies, and it folded by a list of call sites.

## The options

**What makes a row be folded first.**

| Option | Verdict |
|---|---|
| A call at each place that touches a copy, as in the prototype | No. There are over sixty, and any new one would be a silent hole |
| A flag in the group, and an assertion in each accessor | No. It finds the hole only when that path runs, and then by ending the process |
| A narrow view for readers, with only what no row can change | No. It is the same list in another place |
| `RefCell` round each copy | It works, but every reader gets a guard, and so a new type and lifetime |
| A used row *owns* its copy, whose place in the map is an empty `OnceCell` | Chosen. A shared read fills the cell by folding, and returns a plain reference. No caller changed |

**When a row is valid.** The prototype had a cruising mode inside the group, which each event had to remember to end. Here a fold leaves the `raft` crate's state exact, as if it had handled the messages,
and `Group::row` works the row out afresh from that state after any change. So there is no mode to leave, and a life that is forgotten is in no later row. It costs one pass over a dozen conditions in each turn.

**Who commits.** In the prototype the row did. Here a primary's row only records flushes and acknowledgements, and wakes the copy when they would commit something. That turn was needed anyway, to feed the executor.
So Raft's quorum, its rule about the present epoch, and `counts.rs` still stand behind every commit. A row's numbers are kept twice, against a flipped bit.

**Who is in a row.** The prototype cruised only if every copy within reach was a voter that kept up. After a zone's loss, nearly every world has a learner, just when cores are short.
So the choice is made for each follower: a seated voter that has been sent the whole log gets items, and Raft serves any other beside it.

**A voter that is late.** Leaving the path after 40 ms without an acknowledgement would make an overloaded node dearer still. So the primary sends the usual heartbeat, and goes on cruising. Items count against Raft's window.

**An item that fits no row.** Dropping it would have saved the lives and the growth in each item, about 12 bytes. But then each change of phase on a replica would cost a round of hellos. So it is made into the message that Raft would have sent.

**Telling of each commit.** A commit is cheap in a frame, so the quiet primary might have gone. It stays: a node of a large fleet has one or two dozen peers and few items for each, so each such item would be a packet.

**When to cruise.** Always, and not only while batching. It is one behaviour, and every test on real nodes and the fault test then cover it.

## What it replaced

- The `raft` crate's count of uncommitted bytes, and our correction of it for configurations. The crate lowers it only in a `Ready`. `uncommitted.rs` has the count now.
- A replica's turns for appends and flushes, and a primary's for flushes and spare acknowledgements.
- Elections and moves in a short turn. They belong to reviews now.

Short turns stay. A primary still needs one to log its inputs and one to execute them, and read copies, the time before revision 8 and the switch need Raft's own.

## What it gains

`fleet-capacity --players 4200 --seconds 12 --gb 0.3`: 154 worlds and 8,400 actions a second, on three nodes of two cores each. The build had no LTO or profile, and the cores shared their caches and disk with a machine full of compilers.
It is one binary with the switch off and on, before entries were made fewer. The parts are from `perf` at 299 Hz for 9 s, of all three nodes together, in the first of two pairs of runs.

| µs for each action | Off | On |
|---|---|---|
| **The replicator's own code** | **141** | **109** |
| Of that, `Group::advance` | 36 | 13 |
| Peers' messages, once decoded | 20 | 9 |
| Folds | 0 | 6 |
| `Intake::submit` and `SystemInputs::propose` | 22 | 22 |
| Reviews | 14 | 16 |
| Its whole thread, with the peers' sockets and the mail | 167 | 135 |
| The log's thread | 42 | 42 |
| Everything, in each pair | 652; 677 | 636; 636 |
| Reply p50, ms | 24; 33 | 21; 22 |
| Reply p99, ms | 69; 76 | 58; 54 |

The cores were nine tenths full, so what is saved goes partly into shorter passes, and the total understates it. No answer was wrong or missed. No search for players per core was run.
In the first build the replicator took 130 and 105, and the run without the path collapsed, with 10,074 misses against none.
The later savings were each 2 to 4 µs in that build's profile: the log's end, the `Ready` of a review, elections and moves, and the calendars. None was measured by itself, and together they are within the noise between these runs.

## What stands in the way

**The target is missed.** At 135 µs the thread carries 7,400 actions a second on this machine, against 6,000, and needs 20,800. The prototype's halving also had fewer entries in it, which this has not.

| What is left | µs | What would remove it |
|---|---|---|
| Moving inputs: the scheduler, caps, ticks, and the primary's own append | 33 | Fewer entries. An executor's news that changes nothing should not run them all again |
| The sockets and the mail: a write for each peer in a pass, and waking other threads | 26 | Longer passes under load |
| Reviews | 16 | Rarer ones |
| Folding rows and making them | 11 | The node reads every active copy to measure its memory, as often as every 40 ms, and so folds each. Copies could report their own |
| Handing entries over, and searching them for fences and urgent checks | 8 | One search as an entry is logged |
| All else, none of it over 4 | 41 | |

The profile is flat, and most of it is the first touch of each of a copy's many parts. So no further step of this kind will give a factor of three, and the turns must be shared among [workers](replicator-for-each-shard.md).
The log's thread is not the bound yet. It takes 17 µs an action to make its frames, and the rest is for each flush.

## How it was tested

| Planted bug | Caught by | Seeds |
|---|---|---|
| `vote-before-the-fold` | Promise 2, in `primary_dies_while_rows_hold_entries` | 1 |
| `row-trusts-an-earlier-life` | Promise 1, in `acknowledger_is_wiped` | 1 |
| `row-acknowledges-before-the-flush` | Promise 1 | 1 |
| `items-commit-before-primary-flush` | Promise 1 | 2 |
| `raft-answers-for-an-unflushed-row` | Promise 1 | 3 |
| `row-skips-a-gap` | Promise 2 | 3 |
| `row-outlives-its-cruise` | The assertion in the fold | 3 |

Eight seeds in nine have it on. Of 1,880 fresh seeds after the fix below, one failed, in the spreading of players: 20 s after the storm a world's voters had 2, 1 and 0. It had the path off, and [its cause](#a-second-reading) is mended.
The fault test broke no promise in one run of 75 s.

All of replication's scenarios that play whole clusters passed with the path on. `tests/cruising` keeps five files of them, and has nine of its own.

## What failed, and wrong guesses

- **1,500 seeds passed, and hardly tested a row that holds entries.** The vote before the fold escaped every scenario that was written for it. At each poll the node asked whether it had retired, and that read the first world's copy, and so folded it.
  The check for a stalled disk read another. Both were harmless, as a read must be, but they left nothing to go wrong. Neither reads a copy now unless it must. A new read at each poll would show as that bug's escape.
- **Three planted bugs could not be caught, and were taken out.** A row that takes any epoch also checks the sender's life and each entry's epoch. A message that overtakes an item is made up for by a heartbeat.
  A row beside an unapplied configuration does harm only with damage to the log as well, so a scenario checks that condition directly.
- **A step that looks free is not.** Finding the log's last entry alone took 4 µs an action, since it is three pointers away and a pass begins with a cold cache.
  So the log keeps its end beside its base. And each review had the crate copy every newly committed entry into a `Ready`, only to look for configurations. The log now knows where its last one is.

## A second reading

**No fault was found in the path.** Each step was argued again beside Raft: flush tokens across a truncation, a snapshot and a new epoch; a campaign with a row's entries unflushed; forgetting a peer; notes; full disks; and the count of uncommitted bytes.
Only `Copies` reaches a copy, so no event or read can miss a fold. A primary's row and its streams name only seated lives, so no stand-in or unseated heir is counted. One delay is possible: a primary's flush wakes no one for a lagging voter's acknowledgement, which then waits for the next review or heartbeat.

| Tried | Result |
|---|---|
| The fault test for 200 s, with the switch drawn afresh at each of 45 starts | No promise broken |
| The same with `--fleet --matches`, on a machine with eight tasks for each core | Nothing lost, but copies did not stop moving within 30 s, and three clients never had all their calls answered at once |
| That seed on eight free cores for 60 s, with the switch off, and mixed | No promise broken in either |
| `rolling.py` from f116f0ee, with one node going back, and then faults | Nothing lost in two runs. On the full machine 41 calls were refused as overloaded, and on free cores none |
| 1,100 fresh storms, a quarter with one node's switch the other way | No loss or wrong answer. Three missed the bound on liveness. In one, a client that knew of only one copy asked no other node while that one refused. In one, with the path off, a client took 12 s to find a world that had grown and lost its founder. In one the directory, which never cruises, had no first primary |
| `vote-before-the-fold` and `row-trusts-an-earlier-life`, after the changes that landed beside this one | Each caught by its first seed |

**The seed that failed `spread`** pinged every 54 ms. A full network's spacing shrank by a thirtieth in each five pings, so it could outlast a squeeze by 24 s, and its node invited no one meanwhile. It now shrinks by the clock, which changes nothing at the shipped 20 ms.
That seed has been reshuffled since, so `empty_voter_is_squeezed` shows it: three seeds of four failed before, and none after. A wrong guess was that quiet copies would also need waking when the spacing ends. No run needed that, so it was left out.

**The simulator is blind to the three planted bugs that were taken out**, and each now has a direct test. A row that takes any epoch is harmful after all, since it would count an acknowledgement from its primary's earlier epoch, for an entry that may have been replaced. Only the links' order keeps that from arriving.
An item that overtakes a resignation would make a replica believe in its primary again. `peers/frame.rs` tests both orders, and the size of a frame.
