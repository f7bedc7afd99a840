# A small world lives on its primary

## The problem

With a few players on each of three copies, every entry cost three cold executions, three rounds of matching, and messages only to tell of its commit.

## Both ways

`fleet --worlds 200 --players 500`, measured as for [shards](shards.md): each count of cores is one window of 2.2 s.
The first and last rows are runs of their own. The middle two are phases of one run, whose node was killed after its switches had been put back.

| | Cores | Longest wait after a node is killed, ms |
|---|---|---|
| Players spread (`--gathered-players 0`) | 15.0 | 183 |
| Gathered, with replicas that run each entry at once | 15.6 | |
| Gathered, with standby replicas | 10.9 | 286 |
| Before shards | 17.8 | 324 |

Gathering gains nothing by itself. It is what lets replicas stand by, which saves over four cores for 100 ms more of a gap. We chose that.
It applies only while a node has eight active worlds, since a lone small world has cores to spare.

## When a standby replica runs

The prototype used a timer, which would put off each hash check by as long again. Instead, a hash check is itself the signal to run.
A world that changes logs one every 250 ms, so replay is put off by about that much, and the check by nothing. The flush is never put off.
