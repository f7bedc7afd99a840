# A profile at 15,000 players

## The problem

With views off the world's thread, [10,000 players hold](../../docs/reference/performance.md#the-latest-figures). With 15,000, every action is answered, but reply p99 is 15 to 20 ms
against a limit of 10. An action takes 7.9 µs on the world's thread, against a target of 7. All figures here are single runs of `dd53b22`, with 0.2 GB
for 10 s, on a 32-core EPYC virtual machine.

## Cores by kind of thread

These are for all three nodes together.

| Players | Gateways | The world's threads | View actors | Replicators | Logs | In all |
|---|---|---|---|---|---|---|
| 5,000, at `d455708` | 3.56 | 1.33 | | 1.29 | 0.32 | 6.8 |
| 5,000 | 3.68 | 0.88 | 0.73 | 1.39 | 0.32 | 7.2 |
| 10,000 | 6.20 | 2.98, spinning | 1.42 | 1.53 | 0.40 | 12.7 |
| 15,000 | 8.55 | 2.64, spinning | 1.60 | 1.45 | 0.40 | 14.9 |

Moving views took 0.45 cores off the world's threads and put 0.73 on others. The busy world cannot reach six cores without cheaper gateways or replicators.

## The profile

`perf record -e cpu-clock` sampled one node for 5 s, without call stacks. So the callers below are inferred, and not seen.

| The world's thread | % | A view actor | % |
|---|---|---|---|
| Reading the clock, and the loop around it: spinning | 28 | `query` (writing out changes 8, finding watchers 7) | 33 |
| The kernel, nearly all in `_raw_spin_unlock_irqrestore` | 24 | `store` (`Tree::unwritten_bytes` 12) | 20 |
| `store` (`Tree::get` 7) | 15 | The kernel (`_raw_spin_unlock_irq` 16) | 18 |
| `memmove` | 13 | Allocating | 13 |
| The module's own code | 8 | | |
| `world` | 6 | | |
| Wasmtime and `sandbox` | 2 | | |

A gateway spends 74% of its time in the kernel, and 13% in `gateway`.

- A third of the world's working time is in one kernel function. A timer's samples collect there when interrupts have been off, which is most likely while it wakes
  other threads. If so, waking fewer threads is worth more than any further work on the store.
- `unwritten_bytes` is the first to reach each leaf of the mirror, so it probably pays for a cache miss that the write would otherwise have.
- No kind of thread is full on average: the world's threads and the gateways are about 70% busy, and view actors 53%. We take the tail to be queueing at several of
  these in turn, and have not timed the steps to prove it.

## Pinned cores, and a second view actor

There is no switch for pinning, so we compared a build that never takes a core.

| | Reply p99, ms | p99.9 | µs an action | Cores | Stolen, % |
|---|---|---|---|---|---|
| 12,500 players | 10.7 | 28.9 | 7.8 | 13.9 | 0.32 |
| Never pinned | 10.4 | 16.4 | 8.7 | 13.3 | 0.82, so it counts neither way |
| 15,000 players, profiled for half the run | 20.1 | 34.0 | 7.9 | 14.9 | 0.40 |
| Never pinned | 15.3 | 22.7 | 8.4 | 14.5 | 0.18 |
| Pinned, with `--view-actors 2` | 19.1 | 31.9 | 8.3 | 15.8 | 0.16 |

Pinning makes an action 5 to 11% cheaper and costs half a core. Replies were no faster, and their tail was longer in both pairs. One pair does not count and the other was
disturbed by the profiler, so we changed no default. If three clean pairs say the same, pinning should be deleted. A second view actor took 1.3 more cores on view threads and gained nothing.
