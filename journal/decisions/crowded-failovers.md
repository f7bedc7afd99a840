# A crowd that loses its node moves in the order of its waiting

## The problem

`failover`'s worst gap was [517 to 568 ms](../runs/figures-at-revision-8.md#failover), where f116f0ee had 470, and the target is 300. [Two suspects](../runs/squeezes-and-failovers-again.md#failovers-against-f116f0ee) had not been tried.

All figures here are of 5,000 players and 0.2 GB, on a 32-core EPYC virtual machine that ran nothing else. The build had no LTO or profile, and had [a switch for each change and a trace](crowded-failovers-switches.patch), which applies to e9358e954.
**Each figure is one fault,** and like faults differ by up to 100 ms. A node that has come back fills slowly, so every victim but the first has about 2,400 players.

## The limit

| In ms | Kill | Pause or cut | Isolation |
|---|---|---|---|
| The peers notice | 35 to 85, as the kernel frees the process | 160, and up to 20 for the next ping | The same |
| They elect, and commit | About 10 | About 10 | About 10 |
| The client notices | 10 to 70 | 200 from its call | 160 to 180, when its node tells it |
| One move: a dial, the hello's commit, the view beside the call's commit | 20 | 20 | 20 |
| **One player** | **110** | **220** | **200** |
| 2,400 moves of 2 ms, on the 18 cores that are free | 270 more, if all come at once | About 35 more, since they come as their calls do | 270 more, if all come at once |

A move is 0.9 to 1.5 ms of jobs, 0.35 of a gateway and 0.15 of the view actor. The client's 0.3, the handshake's 0.1 and the table's last three rows are estimates.
So the election is not in the way, and no time-out was changed. The crowd's queue is. **Its order matters as much as its length:** a player makes a call every 167 ms, so one who has made none can wait at no cost.

## Where the time went

The primary is killed. These are the times by which a twentieth, half and nine tenths of its players had passed each step.

| In ms | Before, with 1,700 players | Every gateway used, 2,400 | With the changes, 1,650 | With the changes, 2,400 |
|---|---|---|---|---|
| Dialled | 13; 38; 53 | 12; 37; 68 | 10; 31; 45 | 14; 43; 74 |
| Welcomed | 102; 125; 141 | 69; 79; 106 | 52; 111; 134 | 76; 97; 132 |
| The view is planned | 105; **261; 344** | 69; 90; 112 | 53; 115; 149 | 81; 104; 138 |
| Its feeds are open | 108; 264; 346 | 78; **159; 269** | 66; 154; 199 | 90; 185; 292 |
| The client has it | 167; 296; 377 | 113; 210; 385 | 94; 183; 222 | 113; 212; 326 |
| The worst gap | 419 | 436 | 220 | 333 |

The first column's run had 1.6% stolen. In it, one of each survivor's gateways took nearly all its arrivals. Once they were shared, the queue moved to the view actor.

## What was built

With everything on, the worst gaps were **220 to 333 ms** at the primary's kill, **377 and 378** at its pause, and **397 and 465** at its isolation. With everything off they were 490, 643 and 715.

| Change | With only this off: kill; pause; isolation | Cost |
|---|---|---|
| [A client no longer dials its silent node first](../bugs/clients/silent-node-is-dialled-first.md) | 356; **469; 495** | None |
| A copy that is cut off tells its players in 30 steps of 10 ms, the longest waiting first. A step has 17 or more, so a small world is told at once | 316; 399; **571** | A watcher in a crowd hears up to 300 ms later |
| Arrivals count as a gateway's load for 0.7 ms each, unless the node is batching. This had been [tried before](failover.md#on-a-quiet-machine-tried-and-not-adopted), among other changes | 221 with 1,460 players; **472**; 350 | Players then stay on more gateways |
| A resume whose player has made a call goes ahead of up to 4,096 others | **350**; 413; 408 | One message for such a resume |

The last is near the noise. The longest waiter's resuming took 68 and 107 ms after two kills, where the last view of a crowd takes about 200.

The whole scenario, with each of its 15 faults once, had a worst gap of **407 ms** with 0.14% stolen, and of 588 with 0.62%. Nothing was missed, lost, doubled or wrong, and no election was needless.

| The first of those runs | Kill | Pause | Cut | Stall | One way | Isolation |
|---|--:|--:|--:|--:|--:|--:|
| The primary | 235 | 406 | 353 | 185 | 387 | 369 |
| A replica | 393 | 321 | 288 | 293 | 369 | 309 |

All those figures are with overlapping rounds, which were then taken out. The code as it is has not been timed on a quiet machine.
No change makes a client or a node suspect another sooner. `far-players` and `squeeze` were not run again.

## What was tried, and not kept

| Option | Kill; pause; isolation | Verdict |
|---|---|---|
| The first suspect: asking for the view only after the welcome | 474; 475, beside 489; 572. With time stolen, 611; 611 | It is not the cause |
| The second: no wait before leaving a node that says `CutOff` | Not timed at an isolation | That wait follows a false alarm, and the trace of a whole run had none |
| [Two rounds of resumes at once](crowded-failovers-rounds.patch), and smaller jobs | Without it, 368; 351; 412. With four rounds, 277; 413; 355 | The jobs and the view actor do take turns, but probably no core was free for the overlap. Try it on separate machines |
| Rounds of 64 views, not 256 | 1,049; 882, with time stolen | Worse |
| Loading every view that has hashes, in place of resuming it | 379; 433; 386 | No quicker, and it sends more |
| A client that is owed nothing waits up to 300 ms before it dials | 297, beside 436 to 489. With every gateway used, 160 and 270 | It works, but would freeze the watchers of every small world too. Ordering the queue on the nodes delays no one while there is room |
| A client doubts its node after 160 ms, not 200 | 294; 336; 399 | It gains its 40 ms at a pause. It would cost more handshakes on a full network, and would still miss the target |

## Wrong guesses

- That the load generator was late, and so excused its nodes' silence. No client did.
- That the view actor's turns with its jobs halved the rate of resumes. Overlapping them changed little.

## What stands in the way

**A move costs 2 ms, and after a pause 14 come in each millisecond.** That is 28 cores, so every step of a move slows down together: 80 to 150 ms in all, where an idle node takes 20.
Over half of it is the resume, whose profile is flat but for the rows that joins look up. Players who left at different positions [share little](shared-resumes.md).
The survivors have worked out the same feeds' changes already, for their own players, and could keep them for a second. But each node merges entries into batches in its own way, so a player's position is seldom at the edge of one.

A planned hand-over took 58 and 65 ms, where f116f0ee's took 36. That was not traced.
