# Pacing the control plane

## The problem

Beside thousands of sleeping worlds, one machine's death held every player for many seconds, while cores stood idle. With 10,000 on three nodes that was 12 to 39 s.
A profile and the code gave three causes, and each fed the others.

- Every primary reported its new voters every 250 ms until the directory showed them. Each repeat was logged, run by every node, and left a receipt.
- Alarms and routine events were outside a poll's share, though most became reviews. A peer's news had 64 turns in a round. So repeats starved the work that would have ended them.
  A long poll also made the node silent, so its peers took it for gone.
- Each change of a link and each stall of the disk woke every copy, and played worlds queued among the sleepers.

No seed could show this, since a simulated turn took no time.

## What was built

**One queue of news for the directory** (`host/directory_news.rs`). It takes a world's voters, its end, a match's being overdue, and a cleared departure.

- A copy states its news at each review and sets no alarm. What it does not state again is withdrawn, so an item that has waited out a long outage is still true when it goes.
- A node has one batch in flight. The fleet shares 384 items, so a new match waits behind no more than those, up to 48 nodes. Played worlds have three places of four.
- A batch is followed as a large input already was: a question goes behind it on the same link, and the primary answers with the end of its log. Once this node has run that far, the next batch goes.
  Once the *agreed* directory is that far, the batch's copies get a turn, and whatever they still state was lost. No message is new, so a cluster of mixed releases paces its new nodes.
- From revision 8, a report of voters or of a cleared departure leaves no receipt. A report that a match is overdue keeps its own, since a late duplicate of that could undo a newer one.

**Every turn counts** (`replicator/turn_queue.rs`). A round has 64 reviews, or eight short turns for each, in three lanes.

| Lane | Who | Its part of a round |
|---|---|---|
| Played | Any copy that is awake and not preparing to sleep; a template; a world that this node sends messages to | All that it needs |
| Continuing | An idle copy that has had a message, a flush or an order | What is left, and at least 4 |
| Beginning | An idle copy that has had only an alarm, or an event of the whole node | What is left, up to 16, and at least 4 |

The directory's copy goes before all three, as it did. The last two lanes are apart so that elections and changes of voters that have begun end before more begin.
Each copy also books its moment to trim (`copy/trimming.rs`). Before, every copy that waited to trim was woken every 4 ms.

**A sweep takes events to the sleepers** (`replicator/sweep.rs`). An event wakes the copies that are awake, and the sleepers that count as played. The rest are passed over a few in each round.
Any number of events share one pass, and a pass for a peer skips the copies that have nothing to do with it. A stalled disk or a stutter wakes no sleeper: one that a client wakes hands over then.

**The simulator charges for reviews:** 10 µs each in every seed. `machine_dies_beside_many_sleepers` has 100 sleepers at 3 ms, which stand for 10,000, and takes about three seconds a seed.
It requires that players wait under 2 s, that a slow directory hears of each world about once, and that every sleeper commits again after a survivor's reboot (LIVE-23).

## Figures

Debug binaries ran as three nodes on six cores of a machine with a load of 130 to 230, so go by the counts. One machine lost its power beside 4,000 sleepers and 20 players.
That was the only size tried with the old binary, so it may stall at fewer. Afterwards 40 sleepers were each sent a write. No run lost an acknowledged write.

| | Reports logged | Cores on the busier survivor, first 10 s | Longest wait | Sleepers that took no write in 10 s |
|---|---|---|---|---|
| Revision 7, three runs | 27,893 in 30 s, and rising; 49,977; 32,292 | 0.75; 0.70; 0.67 | over 27; 7.5; 7.0 s | 0 |
| All changes, three runs | 4,001 in each | 0.33; 0.33; 0.37 | 0.6; 0.6; **2.2 s** | 0 |
| All changes, with 10,000 sleepers | 10,001, within 10 s | 0.67 | 0.6 s | 0 |
| Only the queue of news | 251 in 20 s | 0.77 | over 20 s | 0 |
| Only the counted turns, lanes and booked trims | 4,001 | 0.37 | 0.6 s | 0 |
| Only the sweep | 7,781 in 20 s | 0.68 | over 15 s | 40, and the played worlds could not be read |

In the run with 2.2 s the load was about 240, and a survivor briefly lost its peer. That was not looked into further.
The last three rows are one run each, with temporary switches in the new binary. With the share switched off *every* turn escaped it, which is harsher than the old code.
**So the counted turns are the cure at this size, and the other two show no gain by themselves.** Once turns are fair the directory answers within 250 ms, and nothing is repeated.
The queue matters when the directory is slow: in the scenario it ran about 103 inputs for 100 worlds, and 130 with repeats on a timer. The sweep's skipping needs more than three nodes, and was not measured.

A burst of new worlds, 96 at a time for 45 s, was run once with each binary.

| | Worlds made | In the last 15 s | Longest wait of other worlds' players |
|---|---|---|---|
| Revision 7 | 4,297 | 919 | 1.1 s |
| All changes | 7,137 | 2,218 | 0.6 s |
| The same, but with the old trimming | 6,563 | 1,967 | 0.7 s |

The old binary slowed, but did not reach the stall of 6 s in that time. The target of 0.5 s is not shown.

After the host's split was merged, one more run with 4,000 had 4,001 reports and a wait of 0.9 s, at a load of 340.
With 1,500 sleepers and one survivor on revision 7, there were 3,501 reports and a wait of 3.3 s, and every sleeper took its write. Which node repeated was not counted.

## Checks

Every directed scenario passed four seeds, and the new one 32. It failed both seeds that were tried with repeats on a timer, and both with no bound on a round, where no world elected a primary after the reboot.
Those two bugs were switched on by hand, before the directory's hang was made a second longer. `./x planted` has yet to hunt them.

Two kinds of failure came up in 1,000 storms, and neither has to do with pacing.

- Seven storms of the first 500, and two scenarios, failed the audit of steady time, as storms did without these changes. The audit left out the time for which every machine is frozen. It now counts that, and the next 500 had no such failure.
- In [seed 920447](../bugs/checks/founding-that-no-one-witnessed.md) the cluster never began, so it had no world to pace.

## Other options, and wrong guesses

- **Booking a moment for each report,** at 1,000 a second, was [tried before](many-worlds.md). A fixed rate is too slow for a fast directory and too fast for a slow one, and it still repeated on a timer.
- **A read of the directory as proof of loss** needs no change in the intake. But a read names the commit index, and the batch may still be waiting to be logged.
- **Queueing calls once,** with no restating, would send a deletion or an overdue flag hours after it had ceased to be true.
- **Spacing the sleepers' changes of seats by time** would lengthen the time in which a reboot stops them. They go as fast as the played worlds leave room for.
- **Repeats were thought to be the main cause.** The figures say that they were its largest symptom.
- **The scenario's first form passed with repeats on a timer,** because its directory answered at once. It now hangs the directory's executors while seats are given up.

## The audit

### What wakes many copies

| Event | Copies that are awake | Sleepers |
|---|---|---|
| A link comes or goes; a peer has a new process, fills its disk, leaves a knock unanswered, or has rebooted cleanly | All | Swept, if they have to do with that peer |
| This disk stalls or recovers; this process stutters or recovers | All | None |
| This disk fills or finds room; the ballast opens or closes | All | Swept |
| The node hands over; a rival history; a loss is declared; a disk is fenced | All | Swept |
| The revision rises; an outage is confirmed; the spools are listed; the archive seems emptied | All | Swept. Any that must load their rows do so 50 a second, as before |
| The process starts, or its directory first becomes fresh | All | Each once, in the lanes |
| A peer's messages were lost | Those that it leads | The same, in the lanes |

Some events still *read* every copy, with no turn: a peer's new process, lost messages, a new fleet controller, a doubted archive, a declared loss, and each poll of a node that is leaving. So does each heartbeat to the archive.

### What repeats on a timer

| Repeat | How many can there be? | Verdict |
|---|---|---|
| Voters, ends, overdue matches and departures, to the directory | One for each world | Now only on evidence of loss |
| Waiting to trim | One for each world | Now booked |
| The controller's sightings and plans; lapsing fences; filing and expiring matches | One sender in the cluster, each interval | Kept. A slow directory is sent a plan again, which repair's pacing should end |
| A forced deletion's call | One for each that an operator is waiting for | Kept |
| Hellos and pre-votes of a copy with no primary, from 40 ms | **One for each world** | Counted. Hellos have [since](quick-repair.md) been given a back-off |
| Looking again whether an absent voter's seat can go | One for each world | Backs off to 8 s |
| A sleeping primary that waits for room to lift its cap, or for a far timer | One for each such world | Every 2 s or more, in the last lane |
| Volunteering for a seat; asking for snapshots and entries | One for each move | Bounded by the moves for each node |
| Reads, attestations, doubts, upgrades, lag, mail, templates, a match's requests | One for each world that is awake | Counted, but still on timers |

## What is left

- A world that has just been made counts as played until it prepares to sleep, so a burst shares the first lane with players. That has [since](quick-repair.md) been changed.
- A sleeping receiver counts as played only on the nodes that send to it. On the others it does once mail has woken it.
- Messages are handled in the order in which they arrive, before any turn. Only the sender's share keeps those of sleepers from delaying the others.
- The simulator charges nothing for a message or a short turn. Nothing here was run on more than three real nodes.
