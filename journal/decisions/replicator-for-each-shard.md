# Workers for the replicator

[The crate's page](../../crates/node/README.md) says what they are. This follows [the split of the host](splitting-the-host.md) and [the express path](express-path.md), and replaces a design of a whole replicator for each shard.
**They are off by default,** for the reasons in [a second reading](#a-second-reading).

## The problem

One thread gave every copy its turns, and read and wrote every peer's link. Whatever is saved in a turn, that thread bounds the node, so more cores stop helping.
On nodes of two cores it took 135 µs for each action, and so carried 7,400 a second. A node of the launch night must carry 20,800 with a zone lost, which is 48 µs for each.

## Where that thread's time goes

`fleet-capacity --node-cores 6 --players 14400 --seconds 14 --gb 0.5`, with one worker and so one thread. It is one run on a 32-core EPYC virtual machine without LTO, by `perf` at 299 Hz for 10 s. The nodes used 13 of their 18 cores.

| Threads | Share | µs an action |
|---|---|---|
| Gateways, with their small worlds | 66% | 301 |
| Executors and views of other worlds | 14% | 65 |
| **The replicator** | **12%** | **56** |
| Of that, copies' turns | 7.6% | 34 |
| Giving events to rows and copies | 1.7% | 8 |
| All else: sockets, decoding, frames, mail to other threads and the node's own upkeep | 3.1% | 14 |
| Jobs; the log | 3.4%; 3.2% | 16; 15 |

So three quarters of it concerns one world at a time, and a design that leaves the rest on one thread allows about 70,000 actions a second.

**The 135 µs was not the figure for a large node.** That thread had a core to itself here, its passes held more, and a larger slice of the night has larger worlds. It was 54% busy, while each of the node's four gateways was 72% busy.

## The options

| Option | Leaves on one thread | Changes | Verdict |
|---|---|---|---|
| A replicator for each shard, as actors: 64 slots that move, a channel to each peer for each, and a frozen view of the node | The log | The peers' protocol, the numbering of writes, fencing and notes. By guess 3,900 lines | Not built. Each worker's own channels multiply the packets between peers, and a worker's view of a peer can be stale |
| The same with a fixed number, and no slots that move | The log | All of that but the moves | Not built. It has the same packets, and nodes of different sizes must split every frame |
| Several nodes on one machine | Nothing | Nothing | It works, but multiplies links, logs and pings |
| A second thread for the sockets and the mail | Five sixths | A hand-over for each message | Not built. It gains a fifth, once |
| **Workers that fork and join within one poll** | A quarter | No message, record or revision | Chosen |
| The same, but the replicator picks each batch of copies and lends them out | The first touch of each copy, which is most of the cost | The same | Not built |

Forking keeps the hard questions from arising. There is one view of each peer, and it cannot change while a worker runs. A write has one number, a peer gets one frame, and a note or a fence needs no worker's word.
Nodes of one cluster may have any numbers of workers, beside nodes of any revision. The simulator runs the workers one after another, which gives what threads would.

## The decisions

**Only steady, played worlds go to workers.** Elections, moves, sleep and the directory stay on the replicator's thread, with their pacing as it was. A copy that needs a turn for any other reason is left to that thread too.
Reviews of steady worlds do go, since they are a sixth of the time.

**A copy's requests wait for the join.** It already saw the node only through `HostView`, so a worker's view keeps them in a list, sends included. Four requests were read back within the turn.

| Read back | Now |
|---|---|
| Whether memory was reserved | A worker says no, and the copy's next turn is on the replicator's thread |
| What a spool has lost | It is read, and then forgotten by a request |
| Whether the world has a spool, just after adding to it | The view looks in the list too. Otherwise the archive's sender could have taken that for a gap |
| Whether a read of the directory is confirmed | The copy finds out at its next try, 40 ms later |

**What paces the whole node is behind a lock:** the queue of rebuilds, and the turns to trim, wake and check. Threads take those places in any order, and any order is one that a single thread might have had. No short turn takes the lock.

**Nothing overtakes mail.** An event that waits for a worker must be counted before its sender is forgotten or fenced, and answered on the link that it came by.
So the workers open their mail before any event but a frame, a flush, an ordinary ping, or a message for a world that has none. `Copies` asserts that no copy with mail is changed.
Opening it before every other event would be simpler, but pings and jobs' results would then cut most batches into pieces too small to share.

**One worker takes the same path as eight.** So there is one behaviour to test, beside that of a node with none.

**The replicator never waits for a thread to wake.** It offers the work, begins on it, and waits only for threads that have begun. A scoped pool such as `rayon`'s waits for every task that it spawned, which on a full machine is a wait for the scheduler.
That takes one `unsafe` line, in `server/src/runtime/helpers.rs`. A thread is woken for each 32 events, so a quiet node, or one busy world, wakes none.

**Threads are used only while one would be nearly full.** The first build used them whenever a poll had 64 events, on the guess that shorter polls are always worth having.
In a night of 30,000 players on twelve nodes of eight cores, the replicator then took 0.45 of a core and its helpers 0.31, where one thread had taken 0.57. And a node whose host stole half its time answered in 3 s at the p99, against 0.5 s in an earlier night, presumably since each join waited for its most stolen core. Other changes lay between those nights.
So `helper_demand.rs` wants threads only while the workers take 0.55 of a core, and does without for 5 s whenever the waits for them exceed the time that they gave. That rule has a unit test, and has not been tried on stolen cores.

**Bounds are divided.** The workers have two rounds of turns between them, and each has its part of the room for unflushed entries. What is over goes to the replicator's own queue.

## What it gains

**Small nodes and single worlds are no slower, as far as a busy machine can tell.** These are 34c6607e against the same with workers, in turn, without LTO, on eight reserved cores whose caches and disk were shared with compilers. No answer was wrong or missed.

| | Before | With workers |
|---|---|---|
| `fleet-capacity --players 4200`, two cores and one worker: µs an action | 540; 535 | 596; 529; 538 |
| Its reply p99, ms | 64; 63 | 46; 58; 57 |
| `busy-world --players 1500`: reply p50 and p99, ms | 6.6 and 13.8 | 6.3 and 14.0 |
| `transfer`, thousands a second, in pairs | 342; 204; 223; 238 | 245; 188; 213; 222 |

`transfer` was lower in every pair. In the first, the machine's load doubled between the two. In the others the new build ran first while the load was falling, and the host stole up to 2.5%. So a loss of a few percent is not ruled out.
In one pair of small `failover` runs, the worst gap at a kill was 181 ms before and 151 after.

**The target, that six cores hold 85% as many players each as two, is not shown.** These are one run each of `fleet-capacity` at 800 players a core, for 10 s on a quiet 32-core EPYC virtual machine. They are of 89f6589a, which has other changes too.

| Cores a node | Cores used | µs an action | Reply p50; p99, ms | Watchers' p99 | Verdict |
|---|---|---|---|---|---|
| 2 | 4.7 of 6 | 487 | 25; 44 | 76 | Holds |
| 6 | 9.5 of 18 | 329 | 36; 63 | 230 | Too slow |

The larger nodes missed with half their cores idle. Their replicator took 0.53 of a core, and so never called on a helper. Why they were slow was not traced; the watchers' figure suggests that writes were being spaced. No smaller slice was tried.
So we were wrong that this thread is what holds a node of six cores back, and **no run has yet been bound by it with workers on.** The 70,000 above is arithmetic, and not a measurement.

## How it was tested

Half of the simulated nodes have one, two or four workers, and those of one cluster differ. In the fault test each start of a node takes the next of 7, 0, 1, 4, 0 and 2, with a thread for each however little it has to do.

| Planted bug | Caught by | Seeds |
|---|---|---|
| `worker-takes-issued-for-flushed` | Promise 1 | 1 |
| `event-overtakes-mail` | The assertion in `Copies` | 1 |
| `mail-outlives-its-process` | The same | 1 |

Five planted bugs of the express path were tried again, and each was caught within seven seeds. 1,080 storms passed, as did every directed scenario at four seeds. Two fault tests, of 75 s and of 90 s with `--fleet --matches`, broke no promise.

**A fourth could not be caught in 60 seeds, and was taken out.** It let a world's later mail overtake what its worker had returned. That reorders two of a peer's messages, which Raft survives. The order is kept all the same.

## What stands in the way

- **Gateways fill first.** A node of six or eight cores has four, and their threads also run the small worlds, which is two thirds of all its work.
- **What happens to a whole node is still reviewed on one thread.** When a peer is lost, every played world has its next review there.
- **The replicator's cost for each action was not cut,** nor the log's. At 56 and 15 µs they are a sixth of a node's work, and the profile is still flat: the largest parts are `Group::advance`, `Intake::submit` and `SystemInputs::propose`, at about 6 µs each.
- **A thread that loses its core in the middle of a worker holds up the poll.** That is the price of forking, and grows with the number of threads. So set no more than one for every two cores.

## A second reading

**They are now off by default, since no measurement shows a gain.** One worker would not be off: it still puts events off and keeps requests. So `--replicator-workers 0` gives every event to its copy at once, as before, and is the default.

One more search for a gain used one binary, without LTO, on a quiet 32-core EPYC virtual machine, in turn. No answer was wrong.

| `transfer --in-flight 2560 --seconds 5` | 4 workers | None |
|---|---|---|
| Thousands a second | 432; 457; 488 | 435; 488; 486 |
| p99, ms | 8.5; 8.3; 8.2 | 12.5; 7.7; 7.6 |

So one busy world loses nothing that three pairs can tell. The run that might have shown a gain, `fleet-capacity --node-cores 8 --players 19200` with seven gateways, gave no figure: all six runs ended in the benchmark at the same world, with workers or without.
The error was cut off. The likely cause is a limit of 20,000 open files in the players' one process. That question is still open.

**No loss was found.** These were read for, and hold.

| Suspicion | Why it holds |
|---|---|
| A turn is owed by a worker to a copy that has gone | A copy goes only at the end of a turn that also takes it from its worker, and after the workers' turns |
| Mail is opened after a note, or after a fence | `Stop` and `Loss` open it first, and an ended life posts none |
| Mail is opened after its link was pruned | Its answers are dropped, and the peer is forgotten only afterwards |
| A message sees a flush before its `Mail::Flushed` | What it sees is durable, and no turn comes between the two |
| The directory misses `obey_directory` | Its copy is never steady, so no worker has it |
| A request is read back within its turn | The one more, `awaits_directory_read`, can only ask for the same read twice |
| The `unsafe` line, or a helper's panic | Nothing returns or unwinds while a helper is counted, and its panic is the replicator's |

300 fresh storms passed, with half of the nodes having workers. So did a fault test of 90 s with `--matches` and seven workers on every node, each with a thread. The three planted bugs were caught again at the first seed, by a build from before the default changed.

**The fault test with `--fleet` did not pass here.** These were debug builds at seed 7302, on 32 cores with a load of up to 250.

| Workers | Outcome |
|---|---|
| 4 | After a rolled-back disk, copies had not caught up and three worlds' last calls had not settled within 30 s. `liveness` failed, and so did `protocol`, whose reports showed calls of a closed client. The other checks held. Gateways were refusing calls as overloaded, and links flapped |
| 4, beside the next | A request of the set-up was not answered in 30 s |
| None | A repair did not end in 30 s, which failed `liveness` |

That points to a starved machine and not to the workers, but does not prove it. It needs a run on quiet cores.

**Two other failures were not the product's.**

- `game_is_disputed_and_its_joiner_is_dead`, with the mix of games, gets no dispute in 14 of 240 seeds, and in 8 of 160 on 34c6607e. The five whose game we looked up play `random`; the test suite plays it with `bank`.
  We guessed that a wrong step is overwritten just after the scenario looks. A set-up that waits for either outcome still failed in 11 of those seeds, and never saw a copy astray: the flipped bit leaves no difference that lasts 200 ms. That change was dropped.
- Conformance tests that seemed to hang were waiting for the lock under which one test builds the players. They use a scripted node, and all six passed.

**Left.** A stalled helper stalls the whole poll, as a stalled replicator would. Whether workers deepened the collapse of a node on stolen cores is not known.
