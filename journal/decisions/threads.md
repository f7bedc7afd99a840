# The server's threads

An action is a few microseconds of work, but it crosses five threads on its way: gateway, replicator,
log, executor and gateway again. So the shell is built to spend few wake-ups and system calls. It was
designed from that estimate and then measured; no tokio-only version was built to compare it with.

## What was chosen

- **The thread that runs an actor owns its sockets.** A peer's message or a player's frame reaches its
  actor with no hand-over. tokio serves only HTTP, and gives a socket away once it is a WebSocket.
- **Effects cross threads in batches**: one lock for each thread that gets any, and a system call only
  if that thread is asleep. A busy thread is never woken, so the batches grow with the load.
- **A short read ends the reading.** With edge-triggered polling the usual loop reads until it is
  refused, which doubles the calls for a socket that holds one small frame.
- **A quiet socket holds no buffer.** `tungstenite`'s connection type keeps two for each socket. We use
  its handshake and frame headers, over one pair of buffers for each thread.
- **One connection between two nodes, used both ways.** With one in each direction, a sender cannot
  tell a silent cut from a quiet peer. Here a second of silence means "dial again".
- **Reports are printed by the main thread**, so a blocked terminal cannot stall replication.

## Measured

All on a 32-core virtual machine that others were building on, with load averages of 36 to 100.
`busy-world` with 1,000 players (6,000 actions a second), 10 MB of state and 2 ms flushes, for 6 s.
There were three runs of each variant. The load decided most of them: the same build gave reply p50s of
4.5, 44 and 18 ms. Each row is the quietest run of its variant, so read these as hints. Cores and
wake-ups are sums over the three nodes.

| Variant | Load | Reply p50 | p99 | Gateway cores | Gateway wake-ups a second | Executor cores |
|---|---|---|---|---|---|---|
| As shipped: four gateways a node | 39 | 4.5 ms | 9.9 ms | 1.18 | 23,800 | 0.54 |
| Deadlines rounded up to a millisecond | 46 | 5.2 ms | 31 ms | 1.06 | 16,800 | 0.48 |
| The executor thread that slept *first* wakes | 48 | 5.0 ms | 13 ms | 1.15 | 22,000 | 0.64 |
| One gateway a node | 36 | 4.3 ms | 8.5 ms | 0.72 | 7,200 | 0.44 |

`epoll` counts in milliseconds, and the replicator spaces a world's entries 200 µs apart, so waits under
2 ms use a `timerfd`. Precision seems to buy about 0.7 ms for 40% more gateway wake-ups. Waking the
executor thread that slept last keeps a lone world on one thread, and seems to save a little.

The surprise was the last row. We had taken extra gateways to be free while they had little to do, but
every batch of changes wakes every gateway, and at this load three more cost 60% more gateway time and
bought nothing. The default stays at one for every eight cores, because with 5,000 players the gateways
used 1.1 cores on each node, which one thread cannot give. `--gateways` sets it. Repeat all of this on
a quiet machine before tuning by it.

## Many sockets

One node accepted and welcomed 19,000 WebSockets in 1.2 to 1.4 s, at 2.0 to 2.7 kB of resident memory
each, sessions included. That is as far as we could go: the machine's hard limit is 20,000 open files a
process. An idle node with one world used 0.5 to 0.9% of a core.

That node held 320 to 350 MB before any client came, and 60 MB with `MIMALLOC_ALLOW_THP=0`, so the rest
is the allocator's huge pages. They stay on, on the guess that a large world needs them more than a
small one minds. That guess has not been measured.

## What the first faults found

Six HTTP clients made keyed transfers while the primary was killed, stopped, paused, stalled, filled,
wiped, rolled back and damaged in turn, and then all three nodes were killed and lost their marks. All
11,414 transfers ran exactly once. But SIGTERM cut two HTTP requests off unanswered: the node had handed
its worlds over and exited while they waited, so a planned stop left their outcomes unknown. Now it
closes its port first, tells new requests that they did not run, and answers the others before it exits.

## Smaller things

- `cluster up` picks ports below the system's range for outgoing connections. Otherwise one of
  thousands of reconnecting players could take a node's port while the node is down.
- `cluster down` finds nodes by the locks on their folders. The process ids in `cluster.json` go stale
  when a node is restarted, and a stale id may be someone else's.
