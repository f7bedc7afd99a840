# Repair that is quick, and does no harm

## The problem

[Pacing](pacing-the-control-plane.md) kept a fault's bookkeeping from stopping play. Repair itself was still slow where it was planned, and unbounded where it was not.

- **A plan ordered four copies for a node,** however small, and the smallest first. So a played world waited behind thousands of sleepers, and one more death stopped it.
- **Parting two voters in one zone counted as balance.** It waited for a world to be two minutes old and to have rested for two, and moved one copy a second. Each new fleet controller began that wait again ([B6601](../bugs/fleet/B6601-zones-wait-for-a-new-controller.md)).
- **A node with an empty disk made all its copies at once.** Each woke a sleeping peer to lend it a snapshot. The logs showed a lender silent for so long that every link to it dropped, and played worlds then held elections.
- **`raft` counts messages in flight, and not bytes.** A voter that was far behind could be sent 2,048 messages of 512 KiB, ahead of every other world's entries. Only learners had a narrow window.

## What was built

**One budget, in bytes** (`directory/src/plan/budget.rs`). A node may be fetching 256 MiB, which is `--moves-per-node` times 64 MiB.

| Rule | Why |
|---|---|
| A move costs its rows, and 1 kB for each µs of work in a second | The joiner replays the log since the last snapshot |
| It counts for at least 8 MiB and at most 64 | Each has its messages and flushes. One huge world must not take every place |
| Played worlds are counted apart | They never wait for a sleeper's move to end |
| A primary may lead twice as much | Many new nodes would otherwise all pull from a few old ones |
| A node that says that it is short of time has a quarter | Background work gives way first |
| A plan has 128 orders, and ends after 1,024 moves that must wait | Every node replays the orders. A plan's cost must not grow with the repair |

The next plan is drawn a quarter of a second after the last began, once the directory shows one of its orders. So a slow directory is not sent a plan twice.
A world is *played* if its primary has measured any work, or if it is a template. That needed no new field in a node's report.

**A shared zone is a defect like a lost node** (`plan/repair.rs`). The order is: worlds that cannot serve, the directory, played worlds, and the rest. The voter that moves is never the primary, so the
directory's own move changes no controller. A move that is under way ends first: to call it off for a zone that had only flickered would leave two voters for another grace period. `VotersShareAZone` rings after five minutes.

**A new node gets a fair sample** (`plan/balance.rs`). Played worlds move first, but only while that also evens out the played worlds, and their weights. By the old rule, which was hidden by its slowness, the count of
sleepers outweighed all work, so an empty node would have taken all of its zone's busiest worlds. A played world that is no match may go to a new node with a third fewer played worlds once it is 30 s old, and need not rest.

**An empty node keeps to the same budget by itself** (`copy/rebuild.rs`, `host/copy_queue.rs`). It cannot tell which worlds are played, so their primaries say so, with one new message. A request also moves a copy ahead,
and HTTP is passed on meanwhile. A copy gives up its place after two seconds and its rows' time, or half a second with no primary, so worlds that are stuck hold up no others.
A sleeper lends its snapshot without waking. A copy that was only moved sleeps again after two seconds, and not five minutes.

**A copy counts as played once someone has used it** (`copy/pacing.rs`). Being made, published, moved or woken for upkeep no longer puts it in the players' lane. A new match still counts.

**A copy that lacks over 2 MiB of what is committed has a window of four messages,** voter or not. The log keeps an offset for each entry, so that costs two look-ups.

**Hellos back off** to a quarter of the time for which nothing has changed, up to 2 s, and any news ends that at once. So do heartbeats, while the only copies that are behind need a snapshot or have not been made.

## Figures

[`faults.py`](quick-repair/faults.py) ran six optimised nodes in three zones, with data in memory and flushes of 2 ms. It had 3,800 sleepers, which is 1,900 on a node, and 200 worlds with one HTTP player each.
The machine's load was 45 to 95 on 24 cores, and a player leaves a node after 0.5 s. Each figure is of one run. No acknowledged write was missing from any world that could be read.

| | Before | After |
|---|---|---|
| A zone is lost. After the 30 s of grace: played worlds repaired; all | 40 of 200, and 1,000 of 4,000, in 50 s | 3 s; 47 s |
| A machine dies 80 s after that loss: played worlds stopped; of 100 sleepers | **91**; 38 | **0**; 0 |
| The zone returns after 75 s: played worlds are in three zones | 145 of 200 after 60 s, most of which had never left | 15 s |
| Another zone is lost 60 s after that: played worlds stopped; of 100 sleepers | **23**; 19 | **0**; 24 |
| A seventh node has its 66 played worlds; its 1,266 sleepers | 1 and 56 after 94 s | 8 s; 47 s |
| The longest wait of a player meanwhile | 0.19 s | 0.13 s |
| A node returns empty, while 20 sleepers wake each second: the longest call; the longest waking | 2.9 s; 3.4 s | 0.07 s; 0.58 s |
| Until it is ready | 13 s | 16 s |

The last two rows had 100 played worlds. With only the plan, the window and the back-off, they were 4.6 s, 4.8 s and 14 s. **So the back-off alone gains nothing there,** and the cure is among the queue, the lending in sleep and the lanes,
which were not measured apart. The waking of 0.58 s is a player's time-out at the dead node, from before its return.

**Sleepers are still exposed for a while after a zone returns.** They went back at about 20 a second for each node, so 2,208 were left after a minute. At that rate all are spread in under three minutes, which was not run to its end.
In two more runs at a higher load, played worlds were repaired 3 and 4 s after the grace, and 350 and 1,045 sleepers were still waiting 45 s after it.

## Why `fleet` misses calls

[F3](../bugs/fleet/F3-misses-during-a-repair.md) shows on eight cores, with `fleet --nodes 6 --worlds 60 --players 200` and a grace of 12 s. The nodes take five cores before the loss, and the players most of the rest.
These are the cores that each kind of thread took, summed over the nodes, with the new budget:

| Seconds after the loss | Executors | Gateways and views | Replicators | All |
|---|---|---|---|---|
| 12 | 0.5 | 1.5 | 1.9 | 4.5 |
| 13, when 29 copies are ordered | 1.6 | 1.2 | 1.8 | 5.1 |
| 14 | 2.6 | 1.5 | 1.3 | 6.5 |
| 15 | 1.8 | 2.1 | 1.5 | 6.6 |
| 16 | 0.7 | 2.1 | 1.7 | 5.2 |

So the new copies' replays took about five seconds of a core within three seconds, and the replicators were squeezed by a third. Many replayed their world from its first entry, since it had no snapshot yet.
Within those seconds serving copies said that they lagged, a link dropped, and gateways refused calls.

**New copies now replay in slices of 128 entries** (`commit/catch_up.rs`), on a node that is batching. Together they have half a core, or a tenth for a second after a serving copy has waited 15 ms for its executor.
Each is held back for at most half a grace period, so a machine that stays busy cannot leave a world on two voters. A copy that its world cannot serve without is never held back.

| Run | Reply p99 from the loss to the repair's end | Longest wait | Misses | Repair ended after |
|---|---|---|---|---|
| Before any of this page; 796 calls were missed before the loss | 299 ms | 0.7 s | 0 | 16.4 s |
| The new budget, three runs | 1,766; 340; 524 ms | A miss; 1.8 s; a miss | 26; 0; 1 | 17.5; 16.4; 16.9 s |
| With slices | 149 ms | 0.8 s | 0 | 20.2 s |
| With slices, while builds shared the cores, and the p99 was 226 ms before the loss | 1,176 ms | A miss | 472 | 27.4 s |

**This is weak evidence, and the target of 500 ms is not met.** The runs did not alternate, the builds with slices also had other changes to peers' time-outs, and the full size was not run.
The budget alone may have made F3 worse, since it begins all of a lost node's small copies at once.
A fresh snapshot for each joiner would remove the replay instead of spreading it. By estimate it saves only half for the largest worlds, and it was not built.

## Other options, and wrong guesses

- **Leaving sleepers on two voters while a whole zone is away** would spare them two moves, and a second zone's loss would then stop none. But a machine's death would stop 38% of them, as the first column shows, and that is far likelier.
- **Letting a young played world move for any gain** ordered about 60 needless moves among 100 in 40 s, since every world that wakes changes the count. Hence the margin of a third.
- **Backing off all heartbeats** broke two scenarios of lost messages. Silence may be loss, so only a copy that has said what it needs, or has yet to speak, is asked less often.
- **Probing when the window narrows,** as was done for learners, sends again all that is in flight. A voter near the threshold would have had that over and over. What is in flight now counts as one full window.
- **Redirecting from the gateway** for a lost copy gave a 307 where a request had waited, and a test of lost machines caught that. The public port passes it on instead.
- **Pacing at the lender** needs no new message, since a lender knows that it sleeps. But a joiner that hears no offer gives up and starts again, and no lender sees what the others are sending.

## What is left

- The window is for each world. A voter that lags in a thousand busy worlds may still be sent 2 MiB of each, which only a round's share of bytes spaces out. `raft` also frees one place for each heartbeat that is answered.
- A copy that could lead, and whose pre-votes are ignored, still campaigns every 40 ms.
- A sleeper's move still loads it on the joiner, and wakes its primary to vouch for the copy that left.
- Nothing here was run on 36 nodes, or with an archive.

## A second reading

**A move to a nearly full disk could be repeated without a pause.** A joiner whose disk fills is given up, drops its copy, and so has room again. Parting a shared zone waits for no rest, and nor does a played world's move to a far emptier node, so the next plan
ordered the same move, and filled the disk under that node's other worlds again. A node whose disk has been full within the settling time now gets only the copies that must move, and those last. This was shown in a test of plans, and not on a real disk.

| Tried | Result |
|---|---|
| Two of three disks wiped beside 500 and 1,700 sleepers, and `recover --accept-loss` 3 s later | One run of the command brought back every world, in 30 s and 90 s |
| Six nodes, half of the last release, with a new node and then an old one wiped | Each was ready within 4 s, and all 120 worlds answered |
| 30 fresh seeds of each new scenario | None failed |
| Reading the window, the back-off and the lending in sleep for a wait with no end | None found. A damaged piece wakes its lender, and a back-off is 2 s at most |

**Played worlds moved again within seconds.** With few of them, a margin of a third is two worlds, so a move for weight made a node "far emptier", and the next needed no rest. In a fault test on an overloaded machine, eleven worlds
moved 28 times in a minute, about a third of those without their rest, and the fleet was never seen at rest. That exception was meant for a fleet that has grown, and now holds only for moves to a node that joined within the settling time.
A new fleet controller knows of no such node, so worlds then rest as they used to. The same seed then passed, in one run of 40 s at a far lower load, which proves little. Weights that keep changing can still move each world once in each settling time.
