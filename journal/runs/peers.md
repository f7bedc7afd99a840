# Measuring the peers fairly

A ratio to another database is worth something only if that database was given its best chance. The
first figures for Redis, Tarantool and PostgreSQL were one short run each, some with uniform keys. Now
`./x bench transfer` runs them itself. [docs/reference/benchmarks.md](../../docs/reference/benchmarks.md) has the set-up.

Every number here is from a run of 2 or 3 s on a busy 32-core machine. They chose the settings, and are not
the comparison: our own figure ranged from 83,000 to 370,000 a second over these same runs.

## No client libraries

Every benchmark builds this crate, and a library for each peer would be three more things that could be
the limit. Setting up and reading back go through each peer's own tool. Only the transfer is spoken
directly, by a thread for each connection, with one write for each run of replies.

| | With our generator | Cores that it used | With the peer's own |
|---|---|---|---|
| Redis, 64 × 40 | 136,000 and 136,000 | 0.24 and 0.21 | `redis-benchmark`, one node: 109,000 and 92,000 |
| Tarantool, 64 × 40 | 59,000 and 59,000 | 0.1 | Not tried |
| PostgreSQL, 8 connections | 293 and 300 | 0.02 | `pgbench`, one node: 294 |

For us at 370,000 a second, the generator used 0.59 cores over eight threads.

## Tuning

| Tried | Per second | Against | Kept |
|---|---|---|---|
| Redis with four I/O threads | 119,000 and 140,000 | 136,000 twice | No |
| Redis with `MGET` and `MSET` (under `redis-benchmark`) | 109,000 and 92,000 | 100,000 and 92,000 with `DECRBY` and `INCRBY` | Yes, though it made no clear difference |
| Tarantool with `net_msg_max` at 16,384 | 59,000 twice, p99 51 and 58 ms | 53,000 and 17,000 at the default of 768, p99 over 1 s | Yes |
| Tarantool with it at 65,536 | The primary crashed | | No |
| PostgreSQL with 8, 64 and 256 connections | 300, 263 and 281 | | All three are run |
| PostgreSQL on one node, not waiting for its disk | 17,700 | 294 | No: a reply would promise nothing |

I guessed that more room for Tarantool could do no harm. But each call has a fiber with a guarded stack,
and with 40,960 in flight `mprotect` failed and the server died of a segmentation fault.

PostgreSQL's figure is not about its speed. Account 0 is in about three transfers of five, and its row
stays locked until the commit is durable, so those transfers take the disk one at a time. The others, and
we, go on to the next transfer while the flush is under way.

## Where there was a choice, it favours the peers

- Redis and Tarantool answer after one disk, and can lose an answered transfer with their primary. We wait
  for two.
- Their snapshots and checkpoints are off. Ours are on.
- No one depth suits all. Redis was best at 2,560 in flight in one run and at 40,960 in the next. So each
  is tried at several, and its best is set against our figure at 2,560.
- If a peer cannot be installed or fails, `vs_best_peer` is empty, since the missing one might be the best.

The preload slows only the flushes that it sees. So before a peer is measured, one call at a time must take
at least 2 ms. The medians were 2.4 ms for Redis, 2.5 ms for Tarantool and 4.7 ms for PostgreSQL, which
flushes on the primary and then on a standby.
