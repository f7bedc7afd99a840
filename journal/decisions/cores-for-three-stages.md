# Cores for a busy world's three stages

## The problem

At 12,500 players, the tail was threads waiting for a core. A prototype that placed every thread by hand, the generator's too, took the p99 from 17.3 ms to 8.3.

## What was built

A keeper thread grants a core each to the executor, the view actor and the replicator. They poll, so the world's thread wakes no one, and the node's other threads are kept off.

`busy-world --gb 0.1` on a 32-core EPYC virtual machine, in one run of 8 s each, with the cores read as for [shards](shards.md), and `--check-one-in 16` at 12,500:

| | Cores | Reply p99, ms | Misses | Stolen |
|---|---|---|---|---|
| 5,000 players, before and after. No core is taken | 7.5; 7.5 | 6.6; 6.6 | 0 | Under 0.1% |
| 12,500, before | 14.6 | 16.4 | 0 | 0.3% |
| 12,500, with cores for all three stages | 17.4 | 234 | 234 | 0.9% |

## The choice

It lost, so it is behind `REPRISE_RESERVE_CORES=1`. By default only the executor is pinned, as before. That default was not measured at 12,500.

The cause is not known, and that run also had shards and twice the gateways, so it does not show what the cores cost by themselves. Unlike the prototype, this could not keep the generator off the nine reserved cores, and a pinned thread cannot step aside.
The stages' time fell from 9.0 cores to 7.8 during the run, so some did give their cores back. The next trial should give each node and the generator a cpuset.

[That trial](cores-for-every-stage.md) reversed this choice, and the switch is gone.
