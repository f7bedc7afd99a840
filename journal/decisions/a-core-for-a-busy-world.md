# A core for a busy world

## The problem

A world's thread sleeps between flushes, and wakes with cold caches, often on another core. A prototype that pinned it and spun took an
action from 13.2 to 10.5 µs, and spinning alone to 12.4. But spinning costs a whole core for each copy, and a pinned thread cannot step aside.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Which thread | The pool's thread stays with the world. At most half of them may | A thread made for the purpose would lose its allocator's heap each time |
| When a world is busy | 50,000 transactions a second, or 60% of the time. It stays so down to four fifths of that | Time alone: 30,000 actions take 45% of a slow machine, and 60,000 take less of a fast one |
| Whether a core is spare | Idle time in `/proc/stat`, over the cores that the process may use. Three must be idle, so that three nodes which decide at once leave one and a half | The load average takes a minute to notice. A count of cores says nothing of neighbours |
| A container's quota | Never spin under one | Spinning within it would have the whole node throttled at the first burst |
| Keeping nodes apart | Binding an abstract socket named after the physical core. It needs no file, and ends with its process | A lock file needs a folder that every user shares |
| Nodes that cannot see each other's sockets | The idlest core is tried first, and a thread that gets under 90% of its core gives it back | |

The review runs on the world's own thread, twice a second. Only a busy world reads anything for it, so a fleet of quiet ones pays nothing.

## Measured

Under `transfer`, three nodes on one machine of 8 cores took cores 0, 1 and 7, and at 40,960 in flight, when little was idle, none held one.

**The prototype's gain has not been seen again.** Each of these is one short run on an EPYC virtual machine, and the later build has other changes too.

| | Before | After |
|---|---|---|
| `transfer` at 2,560 in flight, 32 cores | 418,000 a second, on 4.9 cores | 449,000, on 5.6 |
| The same on 8 cores, of whose time the host stole 5% | 319,000 | 296,000 |
| `busy-world` with 10,000 players, 32 cores: reply p99 | 14.1 ms, on 12.5 cores | 17.3 ms, on 12.9 |
| With 5,000 players, which should not spin | | 5.9 ms, on 7.0 cores |

We did not record whether the run with 10,000 players held its cores. The prototype's gain came with a thread that had time to sleep, so this should be
measured again once views have left the thread, with `reprise_pinned_cores` beside it. The rule for quotas has a unit test, and has not been tried in a container.

[A later comparison](../runs/profile-at-15000.md#pinned-cores-and-a-second-view-actor), with views off the thread, found actions 5 to 11% cheaper and replies no faster.
