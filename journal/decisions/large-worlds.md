# Large worlds: what grows with size

`./x bench large-world` plays the busy world through two snapshots of each copy, wipes a replica under
load, and starts all three from cold. `docs/reference/benchmarks.md` says how each figure is taken.

## Measured

One run each, on a 32-core Xeon whose load from other work was 80 to 150. Sizes can be trusted, times
are upper bounds, and latencies say nothing about snapshots. No answer was wrong in either.

| Rows in each copy | 2 GB | 8 GB | Limit at 20 GB |
|---|---|---|---|
| Resident | 2.91 GB | 9.91 GB | |
| Peak memory over that | 1.10× | 1.07× | 1.3× |
| Disk, log included | 0.91 GB | 3.16 GB | 18 GB |
| Making the world | 26 s | 96 s | |
| Rebuilding a wiped replica | 17 s | 31 s | 120 s |
| Cold start | 12 s | 20 s | 60 s |
| Replay, players' actions a second | **137,000** | **107,000** | 200,000 |
| Longest stall | **94 ms** | 12 ms | 50 ms |
| Reply p99.9 | **945 ms** | **a miss** | 25 ms |

Each further row of 200 bytes cost 233, the secondary indexes of half of them included.

At 20 GB, on an idle 32-core EPYC, one run of `8ea9a90` had no wrong answer and no miss. Each copy held 23.9 GB, peaked
at 1.04 times that, and used 7.7 GB of disk. A rebuild took 49 s and a cold start 30. The longest stall was **54 ms**,
reply p99.9 **96 ms**, and replay **103,000** a second. At 1 GB the same kind of machine has given a p99.9 of 16 to 127 ms, so
one run cannot say whether snapshots are to blame. Replay is no faster on an idle machine, so its miss is real.

## Replay is most of a recovery

At 2 GB the wiped replica fetched 738 MB in under 2 s and loaded it in 1.4 s, and then replayed for
10 s. Snapshots are spaced by how long replay would take, so that part should not grow with the world.

We time it from outside, and count only players' actions, though a fifth of the positions are timers.
On a small world, `reprise verify` replayed about a million actions in 6 s on the same busy machine. Its
profile is flat. The largest part, 13%, is looking up rows, and two thirds of that falls on two
instructions that appear to wait for a leaf's memory. Reading and writing the budget's global is 6%. We
found nothing cheap that would close the gap, until we [profiled a large world](prefetching.md).

## Leaf sizes do not fix random inserts

Rows of 200 bytes inserted in random order cost 31 bytes of overhead, against a limit of 24 (`store.md`).
We guessed that the largest size class, which fits the allocator's pages badly, was to blame. It is not:

| Largest leaf | 7,168 | 8,192 | 14,336 |
|---|---|---|---|
| Overhead, 5 million rows | 31.6 | 31.1 | 30.7 |

Size classes are the same fraction apart at every scale, so a growing leaf has the same share to spare.
[Passing rows to a neighbour](store.md#how-a-leaf-got-small) did it.

## What stalled play through snapshots

We suspected the snapshots: bursts of copy-on-write, freeing frozen trees, or their flushes crowding the log's. To
find out, a scratch build logged every turn of every thread that took over a few milliseconds, with its processor time
and page faults. That was at 3 GB with 1,200 players, on an 8-core EPYC virtual machine. Only the first suspect had any
part in it. The rest came from the *log*, which a large world lets grow for minutes between snapshots.

| We saw | Why | Now |
|---|---|---|
| The world's threads lost 4 to 20 ms, 327 times in four minutes, with a few faults each time | Copied leaves need new memory, and the first touch of a huge page takes 6 ms here | [Another thread touches it first](page-faults.md) |
| The replicator's turns took 13, 22, 34 and then 79 ms, all of it processor time | Its queue of entries doubled | It grows by blocks of 1,024 |
| A flush took 46 ms, of which 45 were processor time, as a segment began | To find a few old entries to carry forward, it went through them all | Each frame searches 4,096 |
| All three logs stopped for 14 to 44 ms, just after they removed a segment | The file system frees a file's blocks at once, and every flush waits for that | A removed file is cut down 2 MiB at a time |
| A player waited 400 ms while no thread that we logged was slow | Probably the bots' own notes, doubling in the same way | They are kept in pages |

We had already moved the `close` of a removed file to an idle thread ([log.md](log.md)), and took that for the cure.
It only moved the wait into the file system. These are the slowest flushes of a small log, in ms, while three files of
64 MiB are removed beside it, in three runs:

| Nothing removed | Each at once | 8 MiB every 20 ms | **2 MiB every 10 ms** |
|---|---|---|---|
| 1.1, 3.1, 1.1 | 16.4, 13.7, 14.0 | 3.6, 3.1, 3.2 | **2.3, 2.1, 2.0** |

One run of `large-world` at that size before all five, and one after. Each took eight minutes.

| In ms | Before | After |
|---|---|---|
| Reply p99 | 11.1 | 7.0 |
| Reply p99.9 | 114.7 | 9.9 |
| Longest stall | 40.3 | 12.9 |
| Worst gap | 400 | 115 |

The world's three threads still took about sixty single faults of 6 to 8 ms between them, and nothing that we logged
explains the worst gap.

One run at 6 GB with 2,000 players, on another such machine, had a p99.9 of 10.3 ms, a longest stall of 12.7 and again a
worst gap of 104. It replayed 279,000 actions a second.

At 20 GB with 5,000 players, the same code had a p99.9 of 24.9 ms (it had been 96), a longest stall of 55 and a replay of 187,000 a second.
That machine's host kept it waiting for 934 processor-seconds in nine minutes, a hundred times the usual, so the two misses
may be the host's. The run has not been repeated.
