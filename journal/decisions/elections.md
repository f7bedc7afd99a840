# Elections without a heartbeat for each world

## The problem

Raft's usual clock is a tick for each group, with heartbeats from each leader. For a failover within
500 ms that means a heartbeat every 20 ms or so: with 100 worlds on a node, 10,000 messages a second
and their answers, from worlds in which nothing is happening. An idle world must cost no messages.

## Options

1. **Tick every group and merge heartbeats** into one packet for each peer. It saves packets, but
   the work still grows with the number of worlds.
2. **Let groups fall asleep**, and wake them on activity or on a node's failure. It has two modes,
   and the bugs live in the changes between them.
3. **Never tick.** Nodes ping each other. A copy believes in its primary while the link to that node
   is up. The wrapper calls `campaign` and `ping` itself.

## Decision

The third, by argument; the others were not built. It has one mode, and it also removes the crate's
one use of ambient randomness, the election timeout, which the simulator could not have allowed.

The hard part is a primary that resigns while its node stays healthy: nothing times out. So a copy
without a primary says so to its peers until it has one, and hearing that from your own primary ends
your belief in it. A link is up only while each end hears the other, so a cut in one direction looks
like any other cut.

## Traps that we saw coming

- **A short election timeout and a slow disk never finish an election**, since a vote takes a flush
  at each end. The wait restarts after our own flush, and doubles for each epoch without a winner.
- **A copy that does not want to lead must still stand in the end.** If it is shutting down or its
  disk is slow, but only it has the best log, refusing would stop the world. It waits ten times as long.
- **"My disk is slow" is not a reason to hand over** if every disk is. A node compares its present
  wait with its peers' latest flush, and gives way only after being four times behind for 120 ms.
- **A node that was paused has heard nothing from anyone.** Time for which it was not listening is
  not counted as its peers' silence, or a pause of the whole machine would cause elections.
- **Retrying a read-index under the same name is unsafe.** Raft takes an answer for one read as an
  answer for all that were queued before it, so a late answer to a name used twice would confirm a
  newer read. Every round has its own name, and links drop repeated messages.

## After starvation

[A promise check](../runs/promise-check-at-20722a13.md#what-failed) on a starved machine saw two survivors outbid each other, and links flap for minutes. Would that go on once processor time was back?

We ran `launch-night --load 0.1 --seconds 60` on a release build of 426de64a: six nodes and 1,000 worlds, which need about five cores. All the nodes were held to one core beside some busy loops, and then given 16 again. Each row is one run on a shared machine.

| Starved | Links lost meanwhile | Links lost afterwards | Elections afterwards | Longest waits afterwards |
|---|---|---|---|---|
| For 25 s beside 10 loops, during the rollout | Some in every 2 s | None after the first second | About one for each world, all within 3 s | 145 ms after 3 s, and 68 ms after 5 s |
| For 12 s beside 30 loops, with a zone away | 15 | 2, both 16 s later | About 2,500 in 12 s, which include the night's reboot and the zone's return, and then none | 1.3 to 2.1 s when the night ended, 6 s later |

So the churn did not sustain itself, and nothing was changed. The wait before a campaign already doubles with each epoch that has no winner, up to 2 s. Four epochs in 2 s is what that gives when a vote takes 400 ms.

Neither run lost or doubled a call. Each counted one failure of the benchmark's own requests as a wrong answer. The first found no primary of the directory, and so dealt no faults.
The second could not reach a match to check it; the logs show that match serving again 5 s after the cores came back.
