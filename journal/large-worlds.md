# Large worlds: what grows with size

`./x bench large-world` plays the busy world through two snapshots of each copy, wipes a replica under
load, and starts all three from cold. `docs/BENCHMARKS.md` says how each figure is taken.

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
found nothing cheap that would close the gap.

## Leaf sizes do not fix random inserts

Rows of 200 bytes inserted in random order cost 31 bytes of overhead, against a limit of 24 (`store.md`).
We guessed that the largest size class, which fits the allocator's pages badly, was to blame. It is not:

| Largest leaf | 7,168 | 8,192 | 14,336 |
|---|---|---|---|
| Overhead, 5 million rows | 31.6 | 31.1 | 30.7 |

Size classes are the same fraction apart at every scale, so a growing leaf has the same share to spare.
Passing rows to a neighbour before growing is what is left to try. The limit is still missed for such
rows, until a snapshot is loaded and packs them.
