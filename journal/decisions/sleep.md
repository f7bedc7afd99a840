# Only a copy's state sleeps

An idle copy took 1.4 MB and all its rows. The target is 50 KB.

The design had a world's replication sleep too, by agreement, and wake for each new life. We kept the Raft group running instead: an idle one already costs no message, and nothing about safety then changes.
Each copy sleeps by itself once it has a proven snapshot, and waking is the load that follows a restart. Elections and changes of voters wake nothing.

| Three nodes, 820 banks of 24 kB | KB for each further copy |
|---|---|
| The state is dropped | 128 |
| Its executor, view actors and Raft's windows too | 102 |

That misses the target. We had guessed that the actors' queues were most of it, and they were a fifth at most. The rest has not been profiled.
A query woke such a world in 19 to 36 ms, on an overloaded machine.

## What went wrong

- A sleeping primary ignored a joiner's request for a hash check, since that has no input, so moves never ended. Seven of 149 seeds failed, and none of 299 afterwards.
- A restarted node would have loaded every world at once. A copy with no input since it fell asleep now starts asleep. At first it did not know its timer, which was late by 20 ms for each copy ahead of it.
  It now writes its next timer and its size to the log as it falls asleep. A copy without that record was awake before, and starts awake.
- A sleeping primary had no state by which to take a message, and dropped it without waking. It now wakes, and keeps a few parcels until it has loaded.
- Only a waking primary seals secrets again, so a world that slept through a rotation could lose them. A world with secrets now wakes once for each new primary.

## At 4,000 worlds

One run of `idle-fleet --worlds 4000 --kb 50 --large 1 --gb 0.1`, on 16 shared cores: 115 KB a copy, and 0.28 cores in all. A small world woke in 32 ms (p99 47), and the large one at 5.5 s a GB, with rows of 12 bytes.
A creation took 38 ms (p99 52), and a match 89 (p99 112). Only the small worlds' waking meets its target.

## At 6,000 worlds

On 32 shared cores a copy took 89 KB, and 86 once the gateways' routes were boxed. A heap profile of 200 sleeping copies found about 35 KB each that was live and grew with them:
10 in the gateways' routes, 10 in the `WorldCopy` itself, 3 in its log's blocks, and the rest in pieces of a kilobyte or less. So most of the miss is probably partly used pages. Building a sleeper's parts afresh, together, has not been tried.

Half of a load's time was one `memcmp`: each key was compared with an empty lower bound, whose pointer leads to no page. Skipping it took waking from 4.8 to 2.5 s a GB, with three copies of 12-byte rows loading on one machine. The target is 1.
A small world wakes in 14 ms (p99 23).

## A first run at 20,000 worlds

The changes that this section names were tried and not adopted at first, since they came with [a shorter reboot](launch-night.md#a-shorter-reboot-tried-and-not-adopted) that showed no gain. They are in [its patch](launch-night-reboot.patch), which applies to ee9af95d.
[A later entry](many-worlds.md) builds on those to the count of matches, the scrape and the scenario, and changes the plan, readiness and trimming.

One run of `idle-fleet --worlds 20000 --kb 10 --large 0 --at-once 64` made every world in 99 s. It was stopped 45 s later, before all had been seen asleep, so **none of the targets has been measured at this size.**

- Making slowed from 305 a second to 130. At 14,000 worlds the replicators had 41% of the nodes' time, and the directory's executors 18%.
- Over half of the latter went on counting the template's matches for each new one. The patch skips that unless the limit could be reached. The gain has not been measured.
- The replicators' profile is flat, and is that of full reviews. By reading, a copy must trim its log before it sleeps, a node trims once in 4 ms, and every copy that is waiting wakes each time. Giving each its own moment has not been tried.
- The disk was shared with builds. Each time that a node found it stalled, all of its 10,000 copies stopped serving, caught up and served again, with a line in the log for each step. That came to about 2,500 copies a second. Sleeping copies should be spared this.

A scrape still has lines for each copy, though with the patch it allocates nothing to write one. The plan and `/v1/ready` still read every placement or copy. The patch's scenario times both probes, but no run has got that far.

## An accepted loss in a world that had slept

The promise check found that such a world never served again, and that `recover` then offered to keep nothing. A copy that falls asleep snapshots its last entry, which is beyond the commit index that it has saved.
After its restart it could not vouch for that snapshot in the new era, so the empty copies refused it, and without them it could commit nothing. A forced primary now vouches for any snapshot that its log contains, and a copy saves its commit index as it falls asleep.
A power cut can still lose that write. If all then rebooted during the accepted loss, the survivor knew of the new era, could not vouch for its snapshot, and reported a gap, so `recover` offered to keep nothing.
The missing rule: a copy has no gap if it could load a state once it is forced. The scenario `blackout_while_a_sleeping_worlds_loss_is_accepted` failed in 4 seeds of 40 without it.
