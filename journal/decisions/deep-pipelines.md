# Deep pipelines

## The problem

`transfer` with 640 calls in flight on each of 64 connections had 52,000 and 129,000 refusals in two runs of 5 s. A sender in a closed loop
replaces each refused call at once, so refusing sheds no load. And at any depth the thread was busy for only two thirds of the time.

## Waiting in place of refusing

| Option | Verdict |
|---|---|
| Keep the calls in the gateway, and propose only some | 4,096 calls for each of 20,000 sessions needs a bound in all, and so refusals again |
| Stop reading any socket at a fixed depth | A flood would never reach the scheduler, and so never be throttled or named |
| Stop reading any socket whose call has no room | Thousands of players in an open loop would queue without end, and `overload` would take long to recover |
| **Stop reading only a socket that has many calls in flight** | Its own answers say when to try again. Players, who have few, are refused as before |

The first version asked whether the session had 16 in flight at that moment. In five runs it had 0, 86,000, 104,000, 411,000 and 835,000 refusals:
answers come in runs, one run can leave a session with none, and then its whole backlog was refused. A session now counts as deep for a second.

A paused client's pings go unread, and it leaves a node that is silent for 200 ms. So the gateway sends `Pong` unasked.

## The idle third

We expected the replicator to be the limit, and it was half idle. The cause was a rule of [the scheduler](scheduler.md): while the thread was
5 ms behind, heavy users were stopped. The thread ran 13 ms of calls, the gate opened only when it had finished, and it then waited 6 ms for the
next commit. On paper, limiting the burst after the gate opens gives only 73%, since any rule that shuts fully leaves a commit's time idle.

Heavy users may now replace seven eighths of what has run, and a queue that has stood aside may not spend its savings at once. In the model, with
calls of 5 µs, the thread went from 90% to 97% busy and a light user's p99 from 44 to 13 ms. On real nodes it went from 67% to between 85 and 94%.

## Measured

Transfers a second, with refusals in brackets, for 4 or 5 s at each depth. The machines are EPYC virtual ones, and run the players too.

| In flight | 8 cores, before | 8 cores, after | 32 cores, before | 32 cores, after |
|---|---|---|---|---|
| 2,560 | 319,000; 339,000 | 290,000; 277,000 | 418,000, p99 11.9 ms | 449,000, p99 11.7 ms |
| 10,240 | 423,000; 445,000 | 472,000; 459,000 | 524,000 (84,000) | 611,000 (56,000) |
| 40,960 | 407,000 (129,000); 413,000 (52,000) | 449,000; 451,000 | 497,000 (6,722,000) | 640,000 (273,000) |

The runs on 8 cores were 45 minutes apart, and the same build moved from 297,000 to 352,000 in the first row. On 32 cores, `overload` then had a goodput of
0.98, recovered in 1 s and took 1.41 times the memory. On two cores, 2,560 in flight gave 3 to 20% fewer transfers than before, in five pairs of five. Our guess
is that a steady trickle makes more and smaller entries than stopping and starting did.

## What is left

**The larger machine still refuses some calls,** and its one run did not record why. On the smaller one, the refusals of the first version all came from one gateway,
which was limiting calls. The code allows only one refusal of a pipeline's small calls, "the world has more work than time", and only after a second
with fewer than 16 in flight. A replica that is a little slower than a saturated primary gets there. Its gateway keeps as many calls in flight as are answered in 50 ms,
but its lag is made by the other nodes' calls, so it stays over 50 ms however few its own are. The window therefore shrinks at each measurement, down to 16 for
all its sessions together. Letting a session stay deep for as long as it has calls waiting would end the refusals, but a player in an open loop would then queue without
end. The cure would be for the scheduler to slow heavy users for a replica's lag too.

Execution takes about 1.6 µs a transfer, so 800,000 a second needs that cut by a quarter. The primary's replicator takes about 1.2 µs, and is the next limit. A third of that is the scheduler, an eighth
is decoding forwarded calls and another is encoding entries. Most of the last two is cache misses on each call's two allocations, its reducer's
name and its arguments.
