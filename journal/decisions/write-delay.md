# The write delay follows the load

## The problem

A change waited 19 ms for others to share its write to a client, whether the gateway had ten watchers or nine hundred. So in a
world of 500 players a watcher saw an action after 24 ms, where SpacetimeDB takes 11, while the gateways were five-sixths idle. With
no delay at all, 2,500 players waited 224 ms: one gateway was full while three had no players, since each took 900 sockets before the next.

The aims are a watcher p99 of 8 ms with 500 players, 25 ms with 5,000, and 50 ms with 15,000, there with far fewer writes.

## The rule

A change waits 22 µs for each write that is waiting in its gateway, or 12 µs for each that is waiting on the whole node, whichever is longer,
and at most 36 ms. By Little's law a gateway then makes at most about 45,000 such writes a second, and a node about 83,000, until the bound
is reached. Nothing is measured or smoothed, so there is nothing to oscillate, and the simulator runs the same rule with longer gaps.

A new socket goes to the first gateway whose sockets and waiting writes together are fewer than it could write within the bound, or else
to the one with the fewest. With `--write-delay-ms 0` that is always the one with the fewest.

## What was compared

Times are in milliseconds, and *frames* are the WebSocket messages received for each action, each of which is a write. Runs are of 10 s, one of each.

On 32 cores, with 0.2 GB. All rows but those of `d455708` also had view actors and pinned cores, which cost about 0.8 of a core at 5,000
players, so compare the gateways' cores and not the totals. These had the gateway's gap alone, and a bound of 38 ms unless they say otherwise.

| Players | Design | Reply p99 | Watcher p50, p99 | Frames | Gateway cores | All cores |
|---|---|---|---|---|---|---|
| 500 | `d455708` | 5.6 | 14.8, 24.4 | 7.9 | 0.5 | 1.9 |
| | A gap of 22 µs | 5.6 | 5.2, 7.1 | 43 | 1.5 | 3.1 |
| | 24 µs | 5.6 | 5.3, 7.3 | 41 | 1.5 | 3.1 |
| 5,000 | `d455708` | 6.1 | 15.5, 24.6 | 7.7 | 3.3 | 6.3 |
| | 22 µs | 6.6 | 13.6, 25.1 | 9.3 | 3.8 | 7.6 |
| | 22 µs, bound 36 | 6.6 | 13.6, 24.6 | 9.3 | 3.8 | 7.4 |
| | 24 µs | 6.5 | 14.5, 26.0 | 8.6 | 3.6 | 7.4 |
| | 44 µs, with sockets dealt evenly to all four gateways | 6.5 | 13.6, 21.4 | 9.3 | 4.3 | 8.5 |
| 15,000 | 22 µs (0.51% stolen) | 64 | 31, 80 | 7.0 | 9.6 | 16.6 |
| | 32 µs, which reaches the bound | 44 | 29, 60 | 4.9 | 8.5 | 15.9 |

At 15,000 the world's thread was 90% busy, so those latencies say little about the gateways.

- **Dealing sockets evenly** has the best tail, but every batch then wakes every gateway: half a core more of gateways, and a core in all.
  On 8 cores it made 500 players cost 3.4 cores for 2.7, and swamped the machine at 2,500 (reply p99 41 ms for 11).
- **The gateway's gap alone was our first design, and it wastes.** Every gateway in use writes at its full pace, so a half-filled
  one spends as much as a full one, on a promptness that the p99 never sees. It made a fifth *more* writes than the fixed delay at 5,000
  players, and at 15,000 it was still short of the bound. A longer gap mends that, but 30 µs already took 500 players to 8.6 ms.
- **So the node has a gap too,** which makes a half-filled gateway wait as long as its neighbour, and reaches the bound at about 3,000
  busy sockets on a node.

The node's gap was measured on 8 cores only, with one node serving every player (`--primary-only`) through four gateways. The host stole
6 to 17% of the time, so only the counts are given.

| Sockets on the node | Frames: fixed delay | The gateway's gap alone | With the node's, at 13 µs and a bound of 38 | At 12 µs and 36 |
|---|---|---|---|---|
| 1,667, as in the busy world | 7.7 to 7.8 | 8.9 to 9.0 | 7.6 to 7.8 | 8.0 to 8.2 |
| 3,500 | 6.8 to 7.1 | 7.3 to 7.8 | 4.4 | 4.6 |

We took the last, since with the third the busy world's watchers waited a little longer than with the fixed delay, which had only
half a millisecond to spare. The rule as it stands has not been timed on a quiet machine.

## Thought about, and not built

| Idea | Why not |
|---|---|
| A delay from the thread's measured load | Under this rule a gateway is about equally busy with 200 watchers and with 1,500, so that says little. It would also need a filter, and a clock in the core |
| A delay from the number of sockets | Idle sockets would make the others wait, and 167 sockets would wait 3.5 ms where the queue gives under 1 |
| Moving a socket to another gateway | Its session, view and TLS state would all have to go with it |

## What is left

- Promptness is paid for: 500 players now take 1.5 cores of gateways, where they took 0.5. A node never spends more on it than it would on a busy world.
- The busy world still misses its 6 cores on these machines, as it did before.
- Load is counted in writes to watchers. A few connections that make very many calls, as in `transfer`, still share one gateway.
