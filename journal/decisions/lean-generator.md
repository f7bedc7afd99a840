# A leaner generator, and cores for each node

## The problem

The players took as many cores as the gateways: 8.6 of 32 at 15,000. In a profile 53% was the kernel, and the rest was spread over cache misses in each player's WebSocket and client.

## What was tried

- All of a thread's sockets were read into one buffer, and frames were parsed where they lay.
- An unchecked player who waited for nothing parsed an update of other people's rows, timed it, and did not hand it to its client.

The two ran in turn on 16 cores that builds were also using. These are the generator's cores, with the frames for each action in brackets.

| Players | As it was | Leaner |
|---|---|---|
| 7,500 | 3.48 (4.85) | 3.60 (5.10), 3.44 (4.87) |
| 10,000, overloaded | 3.95 (3.22) | 4.15 (3.93), 3.82 (3.58) |

We had guessed a quarter. That is 1% for each frame in the first row and 14% in the second, and a prototype had gained 6%. It would be a second path for every check of a player's, so it was at first kept only
as a patch. The runs on 32 idle cores in [entering](entering.md), [short calls](short-calls.md) and [the guided build](guided-build.md) had it, on both sides. There it took 77 to 92 µs an action.

## What was done

`--node-cores N` holds each node to N cores and the players to the rest. Every report has each stage's processor time for an action, which includes any polling.
With 20,000 players, 8 cores for each node and 4 gateways, replies were slower than with no such division: a median of 391 ms for 68, in one run each with a tenth stolen.

## What is left

The generator's floor is about 30 µs. The kernel's part alone is over that, at 4.8 reads and one write for each action. With 20,000 players the nodes took 16.5 cores and the players 9.2, of 32 hardware threads.
Fewer threads that never nap are the next thing to try, since 12% of the samples were in switching and waking.

## The second attempt

With 8 cores for each node, the players have only 8, so the leaner reads went in after all. `capacity` now divides the cores by default, and the generator has one pinned thread on each of its own.
Those poll every 50 µs, so no node pays for waking one. An unchecked player keeps only the rows that its choices depend on. We did not measure these one by one.
Its lag at the p99 with 15,000 players fell from 8.0 ms to 0.3 and 0.4. Its processor time now includes polling; by a profile at 17,500 on the faster machine, the work is about 54 µs an action.

A pinned thread cannot dodge a page fault, and the notes need new memory all the time. So each process touches that memory before the game. At first that worked in only two processes of four.
The likely cause was a release that the allocator had scheduled before its delay was set. With that flushed, a profile of 28 s had no such stall.
