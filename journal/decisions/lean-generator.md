# A leaner generator, and cores for each node

## The problem

The players took as many cores as the gateways: 8.6 of 32 at 15,000. In a profile 53% was the kernel, and the rest was spread over cache misses in each player's WebSocket and client.

## What was done

- All of a thread's sockets are read into one buffer, and frames are parsed where they lie.
- An unchecked player who waits for nothing parses an update of other people's rows, times it, and does not hand it to its client. One player in sixteen still keeps and checks a whole view.
- `--node-cores N` holds each node to N cores and the players to the rest. Every report has each stage's processor time for an action.

## Measured

It gained nothing that these runs can show. The old generator took 95 µs an action with 15,000 players, on a machine that builds were also using. The new one took 87, 87 and 92 on a slower machine,
77 with 20,000 players, and 64 when held to 8 cores, where it fell behind. The two were not run side by side. A prototype of the same changes went from 108 to 101.

Its floor is about 30 µs. The kernel's part alone is over that, at 4.8 reads and one write for each action. With 20,000 players the nodes took 16.5 cores and the players 9.2, of 32 hardware threads.
Fewer threads that never nap are the next thing to try, since 12% of the samples were in switching and waking.
