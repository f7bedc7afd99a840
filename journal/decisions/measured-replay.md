# Replay by measured time

## The problem

With 3 GB of rows and costly calls, a restarted copy was not serving after 65 s. A snapshot was due after ten seconds of *estimated* replay, at 4 µs for each
transaction and the metered work of the costly ones. That left out two things. A lookup in cold rows takes several times its price. And the world goes on during
a replay: if its thread is busy for a share `u` of the time, work `w` takes `w / (1 - u)` to catch up with. That is the roofline, so only a smaller `w` helps.

## What was tried

`heavy-calls --gb 0.5 --players 2500 --seconds 20`, with three nodes and the players on 16 cores of a busy machine. An action took 34 to 43 µs, and the thread was 51 to 65% busy.
With 5,000 players it was full. Each figure is one run, and depends on how old the snapshot happened to be.

| | Restart | Back after 20 s | Rebuild | Cold start | Memory over rows: in play, at the peak |
|---|---|---|---|---|---|
| Before | 4.9 s | 19.1 s | 5.2 s | 6.2 s | 2.50, 2.90 |
| Measured time over `1 - u` | 1.6 | 14.4 | 7.2 | 6.0 | 2.46, 2.79 |
| And shards of 8 MiB, and the absent copy's replay interpolated | 12.3, 10.4 | 17.9, 13.5 | 4.2, 6.9 | 6.0, 5.7 | 2.34, 2.73; 2.14, 2.64 |
| And half the target, by its option | 2.2 | 4.9 | 5.3 | 2.9 | 2.33, 2.84 |
| Instead, measured time counting twice (chosen; also with a cheaper thread) | 4.3, 2.4 | 3.3, 12.7 | 4.0, 4.4 | 2.6, 3.1 | 2.48, 2.81; 2.35, 2.79 |

We expected a target of 10 s to give restarts of at most 10 s. But a snapshot is already old when it is ready, and older when it has been loaded. So measured time counts twice.
That costs snapshots: the nodes used 5.3 cores in that run, against 4.4 to 5.0 in the others. Two bounds keep it from running away. `1 / (1 - u)` counts for at most 2,
and measured time calls for no snapshot until the copy has rested for as long as the last one took.

It costs a busy world a little. These are three runs each, in turn, of `busy-world --players 10000 --gb 1 --seconds 20` without LTO, on an idle 32-core EPYC virtual machine. None had a miss or a wrong answer.
The host stole more from every run of the newer commit, so its latencies prove nothing. That may be no accident: a snapshot makes the world copy pages, and the host must back them.

| | Before (b8212b8a) | After (af6f3f0d) |
|---|---|---|
| Stolen, % | 2.35, 1.37, 0.26 | 5.51, 5.55, 1.34 |
| Cores | 13.9, 13.6, 13.5 | 13.7, 14.1, 14.2 |
| The world's thread, µs an action | 9.8, 9.5, 9.2 | 10.5, 10.6, 9.5 |
| Reply p99, ms | 13.9, 12.1, 11.3 | 22.1, 88.2, 13.6 |
| Longest stall, ms | 17, 12, 16 | 26, 13, 32 |

Peers used to keep the log for an absent voter until it was large in bytes, which with costly calls is minutes of work. They now let it go once
fetching their snapshot, at 50 MB/s, would save 5 s. They do so only while a voter is out of reach: one that lags within reach has a slow link, and a snapshot would be worse.
At first the absent voter's position alone decided that. So during a repair the primary would have trimmed at each snapshot, past what the replacement still needed. Found by reading; it now keeps what a learner lacks.

Not built: a copy that finds its own replay slow could ask for a new snapshot. It would have to give up a sound state first, and in a cold start all three would.

## A profile of a restart

At full size a restart [took 20.8 s](../runs/other-games-at-426de64a.md), against 15, with the thread 76% busy. We profiled only a smaller one: 426de64a with `--gb 0.5 --players 2500`, on 16 cores of a busy machine.
It took 4.7 s with the thread 55% busy, and the profile covers 4 s from 0.5 s in.

| Thread | Samples, % | Of that thread's |
|---|---|---|
| Executor | 51 | The module's code 18%; `Tree::get` 15%; `get_each` 15%; `Tables::scan` 11% |
| Heap | 29 | Mostly the kernel, clearing fresh pages |
| Replicator and log | 15 | |

The executor ran from the first sample, for three quarters of the time. So that restart is replay of the game's own reads, and not loading or compiling.
By `w / (1 - u)`, 20.8 s at 76% is at most 5 s of replay, and calls that were about 10% cheaper would meet the target. That is a calculation, and nothing was tried.

## Memory: a miss

The target is twice the rows. Eight jobs that each held a shard of 32 MiB looked like the cause, but shards of 8 MiB gained only about 0.1 to 0.2.
With 0.12 GB of rows a node took 0.67 GB in play and 0.89 GB at the peak; with 0.52 GB, about 1.2 and 1.4. So each byte of rows costs 1.3, and 0.5 to 0.7 GB does not depend on them:
the process, pages kept ready, players, history, and what the allocator keeps for five minutes. That line gives 1.7 at the scenario's own 2 GB, which we have not run.
