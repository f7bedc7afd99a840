# Failover: the election is the small part

No player may wait more than 500 ms, whatever happens to a node. `./x bench failover` deals the faults
to the busy world. The last two runs met the target, and the first did not.

## A cut that nobody hears

Closing a proxy's sockets tells both ends at once, which no real cut does. So nftables drops packets on
loopback, on their way in. All the nodes have one address, so the harness reads a node's connections
from `/proc` and names them by their ports. Without nftables a pause stands in, and the report says so.

## Where the time went

A killed primary was replaced within 15 ms of its peers noticing, and a paused one within 175 ms of the
pause. Players waited far longer: 1,328 ms after a *replica* was paused, with no election at all. A
profile in slices of 50 ms showed why. The 2,466 players who moved each resumed 49 queries on the
world's own thread, which stayed at or near a full core for the next second. The later a player's turn
came, the more they had missed. In another run that made the copy lag, so that it sent its own players
away too. The gateways meanwhile parsed every query afresh.

Three changes followed.

- **Resumes run on other threads** ("Resume views on other threads, a round at a time"). A history's
  segments are shared, and whichever job needs an index builds it. We did not use the existing way of
  loading a large view elsewhere, which looks up each loading feed after every batch: for 256 players
  that is 12,500 searches. A round freezes the world once, and keeps later changes once for each feed.
  The price is that resumes now share their threads with large queries.
- **Plans are shared**, if a query reads only public tables and cannot mention `:caller`.
- **A node that is stopping sends its players away one by one**, over a second at most, and serves
  them until then. That is why views take over a second to be "current" after SIGTERM: the clock runs
  until a view's last move, though it was live all along.

We have no fair figure from before and after. The runs that we compared shared the machine with a load
of 55 to 100: the paused replica's worst gap went from 1,328 ms to 643, and the paused primary's from
492 to 1,587. The profile did show the work leaving the world's thread.

**A mistake that the simulator caught.** A resume was charged its whole budget, and we raised the
budget. One simulated player was then told to wait 21 s before reading again. It is now charged what it
reads.

## Measured

One run on an otherwise idle 32-core EPYC virtual machine, each fault once, with 5,000 players and 1 GB,
at "Charge a resume for what it reads, not for what it may". It had no nftables, so the cut is a pause.
Nothing was wrong, lost, duplicated or missed. 12,670 views were resumed and 36 reloaded.

| Fault, in ms | Primary: worst gap | Longest stall | 99% of views | Replica: worst gap | Longest stall | 99% of views |
|---|---|---|---|---|---|---|
| Killed | **941** | 53 | 249 | 403 | 11 | 390 |
| Paused | 365 | 188 | 844 | 247 | 5 | 379 |
| Paused, for a cut | 338 | 195 | 672 | 254 | 29 | 43 |
| Disk stalled | 331 | 232 | 314 | 411 | 4 | 60 |
| `reprise failover` | 58 | 5 | 55 | | | |
| SIGTERM | **1,368** | 24 | 1,144 | 43 | 6 | 138 |

Reply p99 was 21 ms before any fault, 24 with a replica dead and 28 with its disk stalled. Some replicas
had few players when their turn came, which flatters their column.

A later run of `ad211cf`, on an idle 32-core Xeon with real cuts, dealt 13 faults once each (all but `isolate`). The worst gap
was 328 ms: 264 to 328 for the primary's faults, and 24 to 222 for a replica's. 99% of views were current in 785 ms, and
nothing was lost, duplicated or missed. The machine differs as well as the code, so this does not show what mended it.

The whole scenario, five times each, is in [docs/reference/performance.md](../../docs/reference/performance.md). One fault in 55 passed the limit: 580 ms, with the primary's
disk stalled. Its players wait 190 ms for the hand-over, and are then all sent elsewhere at once, which takes as long as after a kill. We have not
timed the two parts apart. A node with a stalled disk can still execute what the others commit, so it now sends them away gradually, as a stopping node does.

## By stage

The targets are now 150 ms after a kill, 300 ms after a pause, cut or stall, and 3 s for 11,000 players after all three
nodes restart. **We miss them.** The benchmark splits the worst gap into leaving (until the client gives up its node),
connecting, resuming its views, and answering. It charges a wait to the fault during which it ended.

These are single runs on a shared machine, with 5,000 players and 0.1 GB. Reply p99 before any fault shows how busy it was, so
the rows cannot be compared with each other.

| Worst gap, in ms | Healthy p99 | Primary: kill | Pause | Stall | Replica: kill | Pause | Stall |
|---|---|---|---|---|---|---|---|
| `b8212b8a` | 6 | 249 | 415 | 726 | 565 | 277 | 132 |
| Before the changes: leaving + connecting + the rest | 42 | 64+201+752 | 214+117+809 | 278+137+850 | 86+105+405 | 208+54+579 | 169 |
| After them | 53 | 609 | 734 | 496 | 662 | 479 | 214 |

Resuming was the largest stage. In the profile the world's thread spent 0.22 ms on a view, opening each feed twice and walking
its plan, and the jobs 0.65 ms, 38% of it searching the history's many small segments. Two gateways were 80 to 100% busy while
players connected. What we changed:

- **A resume does less.** A query remembers what the walks found, a feed is opened once, and small segments are merged. A crowd's reloads run on the jobs' threads.
- **A stalled primary's successor streams the log to it**, so it goes on serving while its players leave.
- **No call waits for a timer.** Several waits were all 400 to 423 ms. From reading the code: at an election one call can overtake another, and the scheduler then dropped its repeat.
- **A crowded world's copies come back together**, waiting 2 s at most. After a restart the first node to serve took all 11,000 players, while the others replayed for 2 to 4 s.

The restart took 10.4 and 11.3 s at first, then 7.6 and 8.9 with cheaper resumes (and a leaner load generator), 7.9 with reloads on jobs, and
4.85 with the copies together. In that run the first player was welcomed at 1.95 s and the last at 3.54, and replies were prompt again at 7.7.

The clients are unchanged, and only Rust's was timed. It gives up a silent node after 200 ms, which leaves 100 for the rest. Not tried: a backoff below its 1 s, and less log to replay.

## On a quiet machine: tried and not adopted

**Only the first two rows of this table are of code that was adopted.** The changes that this section describes are in [a patch](failover-bursts.patch), which applies to 50c7bcbe, and "now" below means with that patch.
[Six launch nights](../runs/launch-night-at-20722a13.md) ran them together with [a shorter reboot](launch-night.md#a-shorter-reboot-tried-and-not-adopted). The waits were no shorter, the two quiet runs had 980 and 13 misses against none, and players left silent nodes half again as often.
The two sets were not measured apart, so sharing out bursts may still be worth its 60 ms by itself. The patch's C# was never compiled.

**We still miss every target but that for a stalled disk.** Each cell is one fault, with 5,000 players and 0.1 GB, on an otherwise idle
32-core machine. It had no nftables, so no real cut was timed, and only the Rust client was. Nothing was lost or wrong.

    ./x bench failover --gb 0.1 --repeats 1 --faults kill,pause,cut,stall
    ./x bench failover --gb 0.1 --restart-all --players 11000 --check-one-in 16

| Worst gap, in ms | Stolen | Primary: kill | Pause | Stall | Replica: kill | Pause | Stall | Restart, in s |
|---|---|---|---|---|---|---|---|---|
| `b8212b8a` | 0.1% | 409 | 394, 439 | 673 | 379 | 347, 312 | 60 | 12.3 |
| The changes above | 0.0% | 310 | 380 | | 358 | 338 | | |
| And bursts shared among gateways | 0.1% | 250 | 336, 341 | 260 | 301 | 323, 276 | 62 | 6.5 |
| And four times the planning in a turn (not kept) | 0.0% | 237 | 326 | | 273 | 310 | | |
| Bursts, earlier pings and the mended return. **These do not count** | 3 to 16% | 336, 318 | 457, 511 | 359 | 441, 442 | 431, 405 | 77 | 8.2 |

In the third row a killed primary's gap was 34 + 96 + 120 (leaving, connecting, resuming), and a paused one's 201 + 44 + 91.

**The profile of a kill,** on the shared machine, in slices of 10 ms. For 40 to 100 ms no one knows. We take that to be the kernel freeing the
dead process's memory before it closes its sockets. Each survivor then had about 900 arrivals on the two gateways that were already over half busy,
while its others stood idle. The jobs ran in bursts, between rounds, and the view thread was full for the last 100 ms.

**The roofline.** That thread opens each view's 49 feeds, in about 0.12 ms, so 900 views take 110 ms beside its usual work. With leaving, that is already
the 150 ms allowed. Meeting it needs feeds that are opened on several threads, or replies that do not wait for the view. We built neither.

- **Bursts are shared out.** A gateway takes 2,500 arrivals a second, and the rest go to the next. By itself that gains about 60 ms after a kill, and
  15 to 45 after a pause. The players then stay on more gateways, whose cost in cores we did not measure. A node that batches is unchanged.
- **More planning in a turn** (`planning_work` of 128 KiB for 32) gained 10 to 30 ms, which is within the noise. It would let hostile queries hold a gateway four times as long.
- **A node that last answered within 40 ms is pinged after 40, and not 80,** in all three clients. Leaving fell from 201 ms to 161–175. The host took too much of that run
  to show whether the whole gap falls. A shorter wait for everyone would add a ping to each call of a player who is 50 ms away.

**The restart.** The wait for the other copies seldom happened: the first player was welcomed after 1.0 s, as at `b8212b8a`. Our first guess was that the others
said too late that they were replaying, and having the first ask them changed nothing. The new primary detaches the old processes' sessions at once, so a copy
that had caught up saw no crowd. It now remembers one. On the shared machine all three then began to serve in the same millisecond, 2.3 s after their start.

A shorter backoff would add to the reconnections that compete with the replay. So a copy that is returning holds hellos, for up to 2 s, and welcomes them when it serves.
In that run one copy held most of the players, 10,000 moves followed, and the restart took 8.0 s. Each now holds only its share. No run that counts has timed that.

The profile shows why 3 s is out of reach. The copy with the oldest snapshot loads and replays for 2.2 s on one full thread. Meanwhile 250,000 actions pile up at the clients.
They arrive with the views, the view threads fill, and calls are refused for seconds. Not tried: fetching a peer's fresher snapshot, and restoring views before taking calls.

No election came in 35 s of healthy play. The loaded half hour has not been run.

## What is still in doubt

- **Two gaps in the first run were over the limit, and we are not sure why.** After the kill, 99% of views were current
  in 249 ms, so the long wait was either a few players' or came later. Both faults end with a restart,
  which counts as part of them.
  One cause is likely, from reading the code. A copy that had replayed up to the entry it was given at its start began to serve,
  though the world had moved on meanwhile, so newcomers waited out the rest. It now asks again until the gap is small.
  A run on a small world did not show that wait even before the change, so this is unconfirmed.
- **A busy machine turns a failover into refusals.** With real cuts, at a load of about 50 from other
  work, a run of eight faults lost and duplicated nothing, but 47,858 of 2.7 million actions were missed,
  nearly all refused as overloaded. That was before "Refuse calls for lagging copies only when new work
  swamps them, not after a compile or a replay", and has not been repeated since.
- In the later run a player waited 328 ms around `reprise failover`, though the world stalled for only 11. We have not looked.
- Half an hour at full load had no election, but that was before the fleet was added.
