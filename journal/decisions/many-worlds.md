# What grew with 20,000 worlds

*This describes [work that was never released](unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

## The problem

Nothing that every node does should grow with the number of worlds. Six nodes were given 20,000 sleeping worlds with no rows, while 30 matches a second were made and expired. Then one node was killed.
The machine was shared with builds, at a load of about 40 before the changes and up to 170 after. So only counts and processor time compare. Each figure is from one run.

| What grew | Before | Change | After |
|---|---|---|---|
| Receiving a snapshot read the whole data folder | Jobs took 3.5 cores during the repair | It uses the index of names | 0.6 cores |
| The list of worlds | It held a gateway for 300 ms, on a thread that the replicator may share | A job makes it | As long, but on no such thread |
| The list of nodes read each copy twice, and looked up its placement | 29 to 66 ms, likewise | One pass, in a job | 11 to 37 ms |
| Readiness read every copy | 17 to 19 ms, and **503 while matches expired** | It reads what has changed, and passes over worlds that are ending, or under 2 s old | 3 to 5 ms with the request; 20 the first time |
| Repair had four copies on their way to a node, the smallest first | 43 copies a second, and played worlds last | Played worlds go first, and four light ones count as one | About 90 |
| Each sleeping primary reported its new voters at once, and again every 250 ms | The directory took 1.7 cores in the 4 s after the kill | They book turns, 1,000 a second in all | 0.6 to 0.8, for longer |
| A calm fleet had a plan each second | 35 ms of jobs a second | Plans are a second apart for each 1,000 worlds | Counted in a test; not timed |
| A peer's loss queued played worlds behind all that slept | | Sleepers take their turns in a paced round | Not measured apart |
| A node trimmed one log in 4 ms, and woke every waiting copy each time | | Each books a turn, as long as its entries need | Not measured apart |
| A deletion read every run of deleted worlds, and the log recapped them all | | Only the runs that changed | Not measured apart |

The pace of repair was measured together with the first row.

## Wrong guesses

- Trimming was blamed for creation slowing from 305 a second to 130. Without the count of a template's matches, and before any change here, it stayed between 260 and 360 all the way.
- `fleet`'s worst delay, 2 to 3.5 s after a kill, was blamed on new copies. **None is made then.** That is when the lost node's seats are given up, and the benchmark took that for the end of the repair.
  So a `repair_s` of about 3, and its `repair_reply_p99_ms`, measured no repair. The benchmark still stops its clock when the killed node votes in no world.
  A killed process now keeps its seats, so [that covers the grace and the real repair](../runs/what-the-third-fixes-cost.md).
  In half a fleet the nodes took 11 to 12 cores throughout those seconds, with no burst, so the delay is still unexplained.
  With a grace of 5 s, a real repair ended at 9.4 s with one move for each node and 10.0 with four. With one it added about a core, in executors, and the p99 went from 55 ms to 118.
  The run with four was overloaded before the kill. Pacing by load was not built, since nothing yet shows that it would help.

## What is left

- **A scrape** has series for each copy: 2.6 MB and 40 ms, on a thread of its own. Two alarms add those series up across nodes, so leaving sleepers out needs other alarms.
- **A node's loss** has 10,000 worlds change their voters within a second. New matches then waited 1.3 s (p99 2.9) before the changes. After them, at a load of 170, disks were found stalled and 35 of 120 matches failed.
  In a second run, at about 70, none failed, and they waited 0.5 s (p99 2.3). During the faster repair they took 150 ms, against 62 when calm; before, it was 63 against 35.
  The replicators' profile is flat. Spreading the changes out would lengthen the time in which a reboot needs an operator, so it was not tried.
- While copies move, each plan still reads every placement.
- **A sleeping copy** took 47 KB here, with no rows and four gateways, and an empty node 43 MB. `idle-fleet` itself has not been run at this size, and waking is no faster.
- **A match** took 25 ms among a few worlds, and 35 among 20,000. The largest items are zeroed pages and the directory's audit, and none has a tenth.
  In a night at a fifth of the load, on two cores a node, where a call took 25 ms, entering took 311 ms at the median. Making it was 196 of those, and admitting its players the rest.
  From a node's first word of a match, the directory's hashes were agreed at 36 ms, a primary was elected at 69, and it served at 92. So entry is about a dozen steps in a row, each as long as a call. It needs fewer steps.

## A second reading

With 1,200 sleeping, empty worlds on six nodes, three nodes were killed in turn, and each was ready within 1.6 s of its restart. Another was then killed for good: 150 reads were right, and every world had three voters after 15 s, of which 10 were the grace.

## Refused reads in the final check

In a launch night that collapsed, one refused query left a whole world unchecked. The check now repeats it for two minutes, each time on a new connection, since a node that refuses queries may keep its clients. What it still cannot read fails the run. Timed reads are not repeated.
Stalling two of three disks for 4 s, or one for 7 s, caused no refusal. With two stalled for 21 s, one of six readers that did not repeat was refused, and none of six that did failed.
