# The baseline

Commit `7be4f71a5e384f1f0a29487b79b843db10765007`, tagged `baseline`, ran the whole busy world with no wrong
answer before any work on speed. Later versions are measured against it:

    git worktree add ../baseline 7be4f71a5e384f1f0a29487b79b843db10765007
    (cd ../baseline && ./x bench busy-world); ./x bench busy-world    # in turn, three times or more

Give each checkout a build folder of its own ([we once did not](../decisions/gateways.md)).

## Figures

Three nodes and the players on one otherwise idle 32-core AMD EPYC virtual machine, with 2 ms flushes. 5,000
players, 1 GB, 60 s. No run had a wrong answer or a miss.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Actions a second | 30,007 | 30,006 | 30,004 |
| Reply p50, ms | 7.4 | 5.5 | 5.4 |
| Reply p99 | 55.7 | 15.9 | 11.2 |
| Reply p99.9 | 111 | 135 | 19.1 |
| Watcher p99 | 70.1 | 25.2 | 23.4 |
| Longest stall | 12.5 | 90.0 | 8.8 |
| Cores, all three nodes | 9.4 | 9.5 | 9.5 |
| Bytes to each player, a second | 8,436 | 8,505 | 8,513 |
| Seconds that the machine's cores waited for its host's | 262 | 27 | 6 |

The tail follows the last row, so the host is part of it. An action had 53 watchers on average, and 334 in the
busiest place.

Six shorter runs (0.2 GB, 12 s) gave a reply p99 of 13.5, 7.3, 9.5, 65.9, 6.7 and 11.3 ms, on 8.4 to 9.5 cores.
A run with 15,000 players never finished, probably because its eight threads of players could not keep up.
