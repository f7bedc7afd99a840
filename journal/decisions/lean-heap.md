# A lean heap, unless a world is heavy

## The problem

Four nodes with 68 worlds and 530 MB of rows had 1,850 MB live and up to 10,200 MB resident. Each of 76 threads had huge pages of its own, and nothing was given back for five minutes.
The floor is the rows and 60 MB a node, or about 0.8 GB.

## Options

| Option | Result |
|---|---|
| No filling ahead, and give back each second | 8.4 to 6.2 GB, in the prototype |
| That, and never a huge page | 3.4 to 4.3 GB there. It would undo [what a busy world gained](page-faults.md) |
| Both, but switched off while a copy has 512 MiB or does 100 ms of work a second | Chosen. On switching, the heap's thread collapses the pages in use |

Three smaller changes came with it: lists of changes keep room for 2,048 and not 32,768; the trail of writes follows its recent size; and a small world is saved once its log is 512 KiB and a quarter of its rows, at most every 20 s.
Reading old entries back from the disk was not built, since a snapshot frees the same memory. These three were not measured by themselves.

## Figures

`fleet --nodes 4 --worlds 68 --players 200 --seconds 25`, on a machine that was also compiling. So the latencies of those runs say nothing.

| | Before, one run | After, two runs |
|---|---|---|
| Playing | 6.62 GB | 3.10, 3.61 |
| No world in use | 1,549 MB | 373 |
| An empty node | 320 MB | 43 |

That is still four times the floor. Resume history, a third of what was live, is untouched here.

`busy-world --players 3000 --gb 0.1`, twice each in turn, took 14.0 and 13.3 µs of the thread for an action before, and 13.6 and 14.1 after. Its p99 was 22 and 60 ms, and then 44 and 52, so the tail needs a quiet machine.
