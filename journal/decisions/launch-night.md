# The launch night, and what broke first

The target at half load is no wait over 2 s, and a p99 of 50 ms, through the loss of a zone, a reboot and the zone's return. **It is missed.** No action was lost or doubled in any run, and no operator was needed.

## The scenario

| Question | Choice |
|---|---|
| How do generators share a night? | Each takes whole worlds, and saves histograms that add up. Sending every note to one checker would be 500,000 actions a second at the target |
| How do they keep time? | A fixed timetable, whose start they agree on through the cluster's own directory. Faults can then be dealt from outside by the calendar |
| Who crosses? | Extra clients with a purse in two worlds. A playing bot's arrival has no position that a client can see, so the model could not place it. They carry no items, whose ids the model predicts |
| What does a match start with? | Its map. The first run gave it 1.6 MB too, which the definition does not. `--gb 0.0016` brings that back |

## Half load: 5,850 players, 1,000 worlds, six nodes of four cores

Run 3 had a quiet machine and newer work on failover merged in. The others shared their machine with builds, and were too short for repairs to begin. Each is a single run.

| Run | Length | Calm cores | Calm p99 | Longest wait: zone lost | Reboot | Zone returns | Misses |
|---|---|---|---|---|---|---|---|
| 1. As it was | 60 s | 12.9 | 89 ms | 1.5 s | 13.5 s | (overlapped) | 50,623 |
| 2. With [less work for each world](matches.md#what-still-grew) | 80 s | 14.2 | 108 ms | 2.8 s | 11.6 s | 9.5 s | 67,986 |
| 3. With the first three changes below | 240 s | 17.1 | 94 ms | 1.4 s | 4.8 s | 15.1 s | 60,727 |
| 4. And the fourth | 80 s | 12.8 | 47 ms | 0.8 s | 6.7 s | 2.8 s | 3,507 |
| 5. And the fifth | 80 s | 12.8 | 57 ms | 2.6 s | 6.5 s | 0.6 s | 2,012 |

1. **A poll's work is bounded.** In run 2 a node fell silent for 0.5 s as a peer returned, and its other peers took it for gone. We took the cause to be one poll for all its copies, without a profile. Run 3 lost no link that way.
2. **A hand-over waits for its link's lag.** In run 1, one world of two voters went through six epochs in 5 s. By reading, its primary gave up after 160 ms and logged more, so its successor deposed it and then lost.
3. **A read is repeated once the new primary has committed.** Each election had waited out a retry of 40 ms. These three were not measured apart under load.
4. **Leads go only to nodes that have caught up,** a few in each round. In run 3 there were over 100 elections a second for the whole minute after the return. The bots of small worlds also stopped napping, which saved the generator one core in six.
5. **A busy node does not give way to one that is catching up.** Elections in the first seconds of the return fell from about 790 to 140.

In run 3 no world moved twice in the faults. There were 514 moves in the faults, nearly all repairs, and three before them, in the rollout.

## What is left

- **The reboot.** With a zone gone, half the worlds need the rebooted node. In run 5 it took 1.9 s to stop and read some 450 MB of log, 0.4 s to make its copies, and 0.5 to 2.5 s to elect and seat 610 of them while all replayed. The rest is presumably the clients' back-off.
  Reading that log at memory's speed and five flushes would take under 0.3 s. Putting off the replay until the seats are back [was tried](#a-shorter-reboot-tried-and-not-adopted). No real machine reboots in 2 s.
- **The cost of an action.** Two zones have 16 cores, and calm takes 13 to 17, so no p99 of 50 ms is possible in the faults. A quarter of the pace takes three quarters of the cores. The profile is flat: no function has 3%.
- **Full size** did not get its players in within 30 s on the quiet machine: clients kept finding nodes silent. At half load the generator already filled its eight cores there.
- **Twenty wrong views in run 3.** The four that were printed each lacked an offer whose 10 s should not have passed, and had the right locations. No other run had any.
  By reading, a peer's calendar reads late by its ping's delay, a new primary's clock starts as far behind as its executor and steps only to the earliest calendar, and so it steps forward later. [Both are now mended](world-time.md#delays-that-passed-for-slow-clocks), but the cause is not confirmed. The check now prints the offer's age.

## A shorter reboot: tried and not adopted

**These changes were not adopted as a set.** They are in [a patch](launch-night-reboot.patch), which applies to ee9af95d. The node came back sooner, but its players gained nothing.
[Six launch nights](../runs/launch-night-at-20722a13.md) ran them together with [changes to failover](failover.md#on-a-quiet-machine-tried-and-not-adopted). The reboot's longest wait was 4.3 and 4.0 s against 3.7 and 4.4, with 980 and 13 misses against none.

With a zone gone, half the worlds have two voters, and stand still until the rebooted one has its seat back. A profile of run 5's program showed where the time went:

- Opening 460 MB of log took 2.1 s of one core. The guess had been reading. It was mostly searching and settling each world's tree of entries, and then page faults.
- There were over two elections for each world. The rebooted copies stood as soon as they had loaded, split the vote, and won some that they then had to hand over.
- Up to 70 executors' threads, the loads and two compilers shared the node's four cores with the threads that seat it.
- Meanwhile each waiting copy on the survivors said hello every 40 ms to nobody. One such node's replicator took 0.6 cores with nearly all of its worlds stopped.

Opening one folder with 426 MB of log, on four cores:

| Design | Until it listens | And has made its copies |
|---|---|---|
| One thread | 1.75 and 1.82 s | 2.39 and 2.60 s |
| No settling for appends and recaps; [threads read and decode, and one applies](launch-night-decoding-pipeline.patch) | 1.32 and 1.33 | 1.78 and 1.80 |
| **Each thread decodes everything, and applies its own worlds** (one run, on busier cores) | 1.04 | 1.80 |

The pipeline's last stage still took 0.8 s, a quarter of it in freeing what other threads had allocated. The third design decodes four times as much, passes nothing between threads, and is less code.

Seconds from the kill, in one run each at half load, on a machine that was also building. The times are from the nodes' logs, since these runs were stopped before their final checks.

| Program | Listens | Links are up | Half the worlds serve on the survivors | Elections for each world |
|---|---|---|---|---|
| Run 5's | 2.8 | 3.4 | 6.5 | About 2.5 |
| With the newer failover, the pipeline, stand-ins that give way, silence while isolated, and seats before loads | 2.4 | 2.8 | 3.8 to 4.0 | About 1 |
| With the third design, a cheaper search for fences, and machine code kept from 256 KiB | 1.9 | 2.2 | 2.6 to 3.1 | About 1 |

So the time from links to service fell from 3.1 s to between 0.4 and 1.2. The changes within each row were not measured apart. **The target of 2 s is still missed.**

One run of the last program was short enough to finish: 56 s, so that the rollout overlapped the faults and the zone returned 4 s after the reboot. It had no wrong answer, and lost nothing. The node listened after 1.4 s, and half the worlds served after 2.5.
But **its players did worse than in run 5:** the longest wait was 12.3 s, with 38,600 misses. One survivor led 566 worlds, gave most of them up at once 9 s after the reboot, and the waits had not ended with the night.
No older program has been run on that timetable, so we cannot say whether these changes are to blame. Giving way does put every lead on the survivors.

**What the patch leaves.** Of the 1.9 s, about 0.5 is the death of the old process, and 1.2 the log, against a floor of 0.3. Opening keeps under two of the four cores busy. A log that gave each item's world and length would spare the repeated decoding.
Refused clients' reconnections help to take 1.3 to 1.7 of each survivor's four cores. One module was still compiled, for 1.2 s, and 400 idle copies then saved snapshots at once. In both later runs a survivor gave up hundreds of leads at about 6 s, probably for stuttering, and some went to the node that was replaying.

## What a second reading found

- A match that was not entered, or a crossing that was refused, was no miss. Moves were counted apart before and during the faults, so a world that moved once in each had moved once. Both are now counted, and the figures above are from before that.
- A node that held nine copies of worlds with no quorum counted as catching up for as long as those waited, and so was never handed a lead. Such copies no longer count.
- Two scenarios in which a restore loses its rows failed at one seed. The cut-off voter had been sent the only step with rows, and logged it after the loss, so the world opened with the right hash and the scenario missed its aim. That voter now restarts first.
  That showed a real bug, at eight seeds of eight: a restarted survivor began the new era with a clock that nothing had set, leapt only to the time of its last entry, and used lost positions again. It now sets the clock first.

## Separate machines

The question for them: does the cost of an action stay flat as the cluster grows, and does play survive a real zone's loss? The scripts have been tried only with nine nodes, three generators and 150 players on one machine.
