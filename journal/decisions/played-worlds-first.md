# After a fault, played worlds go first

## The problem

In the night of 30,000 on twelve machines, players waited 6.6 s at the zone's loss, 12.4 s at the reboot, and up to 5.6 s after the zone's return. This is what that night's logs and profiles showed.

| When | What held the players |
|---|---|
| The zone's loss | The links were down after 0.2 s. One survivor had half of its time stolen, and took over 3 s to bring 343 copies through their elections. It did them in no order, since **all 2,459 worlds counted as played:** a world did so from its first call until it slept. With a zone away, every commit of its worlds needed it |
| The reboot | The node listened after 1 s. Its executors then took 31 core-seconds, its compiler 2.8 and TLS 4, so its eight cores were full for 8 s. The replicator got half a core. Three copies in four were seated 2 s later, and the rest in bunches until 9 s |
| The return | 8,010 players were closed by copies that had been removed |

**The limit.** A world with one survivor needs nothing of the rebooted node but its vote and its log, since the survivor has the state. That is a hello, a pre-vote, a vote, three entries for the seat, and a read: about eight round trips and five flushes, or 60 ms on those machines.
For 240 played copies it is also some 0.2 s of the replicator's time. The replays are no part of it.

## The measurement

Three nodes of two cores, each in a network namespace, with TLS, 500 awake worlds and 500 players in 150 of them. One node is lost, and another reboots again and again in the same night.
**The machine was shared, with a load of 60 to 140.** Each cell is one reboot: the seconds from listening until half, 90% and all of the played worlds served on the survivor.

| | | | | |
|---|---|---|---|---|
| Before | 1.6; 2.5; 2.6 | 2.9; 3.6; 4.0 | 4.2; 5.4; 6.0 | 2.2; 3.3; 3.7 |
| Turns to load, and play that lapses | 1.2; 1.9; 3.5 | 1.3; 2.5; 5.4 | 1.0; 1.6; 2.1 | |
| And a candidate that makes way | 1.0; 1.0; 1.5 | 1.4; 1.8; 2.1 | 1.4; 1.6; 1.7 | 1.5; 1.6; 1.8 |

The first two changes were not measured apart. The second row's runs were in one night with the first row's last two. The others were in nights of their own.
The node is ready for all its worlds after 4.0 to 7.6 s, against 3.3 to 7.0.

On twelve machines, with these and the rest of the batch's first changes, the waits were 1.4 s at the loss and 4.9 s at the reboot, of which 2.3 s came before the node listened. That is one run, on machines from which less was stolen.

## What was built

**A starting node's copies take turns** (`copy/start.rs`). Each lists its snapshots at once, so that it can lend them, and then waits in the same kind of queue as the copies of an empty disk. It votes and logs meanwhile, and would rather not lead.
The budget is three for each core, and a copy counts for one to four by the length of its log. First come played worlds whose primary is here, then other played ones, then the rest. A copy gives up its place after 2 s, or when it waits for a peer or for memory.

**The log says which worlds were played:** those that had a call within 10 s of the last call in any of the node's logs. That holds however long the reboot took, and when every node has restarted.

**Play lapses** 10 s after a world's last use, unless it has players. That decides only the order of turns. Pings, workers and repairs go by the old meaning, so an idle world's failover is noticed as soon as ever.

**The lesser of two candidates makes way** (`election.rs`). With only two voters, two pre-votes that cross are both granted, the vote is split, and the time-out doubles. One world went through six epochs in 5 s.
A copy that is asked by a better candidate now puts its own campaign off. Better means a longer log, then a seat, then a turn by world. It grants what it always did, so no quorum changes. It makes way once in an epoch, since the other may be unable to win.

**A returning copy was silent until its turn,** unless a peer spoke to it. **That has been taken out,** and is [a patch](played-worlds-first-silence.patch). Peers speak to every copy that has a seat, so this held back only those whose worlds serve without them.
In the second night the survivors' replicators were at 0.75 of a core, and sent 50 s of log to 2,400 copies at once. Two of them took themselves to be stuttering, and shed their players on a third.

On the three nodes above, with 600 players, the lost one came back after 22 s, again and again. It shared its two cores with the players, and the machine's load was 105 to 150. Old and new took turns.

| | Speaking at once | Silent until its turn |
|---|---|---|
| The survivors' replicators in their fullest second, in cores. They took 0.45 otherwise | 0.79; 0.79 | 0.58; 0.56; 0.63 |
| Seconds until half of the copies served | 13.6; 12.6 | 14.5; 13.6; 20.5 |
| Calls that took over 100 ms, of about 50,000 | 11,414; 835 | 5,205; 3,682; 544 |

So the peak above the usual load is about two fifths of what it was. The calls' times were too noisy to show anything. On a calmer machine and with 700 players they were 2,252 and 6,249 against 232 and 9, but those rounds were cut off after 14 s, which favours the slower return.

On [twelve machines](../runs/nights-with-their-queues.md), the longest wait after the return was 22.8, 11.8 and 33.7 s with it, and 3.5, 11.5 and 10.2 without. The hosts differed too much to prove harm, but there was no gain, and worlds stayed longer on two overloaded voters.

**A copy that has been moved away loads nothing.** It hears that it has no seat, and is dropped. If it is still there after 10 s it loads after all, since an accepted loss may need it.

**A leaver invites its players away** once it has lost its seat, and the primary keeps the change from the directory until they have gone, for 2 s at most. **A move no longer switches gathering off.** A joiner used to count as a read copy, so the replicas took a small world's players, the leaver among them.
Players who were closed by a removal fell from 8,010 to 2,862, while the moves rose from 283 to 454. Why those are left was not traced.

**Machine code is synced.** All five nodes that lost their power compiled for 2.3 to 3.4 core-seconds as they started. The likely cause is that the rollout's module had been written within the last minute. No test shows this change, and its gain is not measured.

## Other options, and wrong guesses

- **Seats before loads had been [tried twice](a-reboot-beside-a-lost-zone.md), with no gain.** Here too it gained nothing in the tail by itself: one run in three was as bad as any before. Split votes were hiding it.
- **The 585 snapshots that the rebooted node seemed to write** were only the reports of those that it had loaded.
- **Pacing the returning copies at their primaries** was not built. A copy that is ignored campaigns every 40 ms, and one that is paused costs a heartbeat as often. One that is silent costs nothing.
- **Serving players from a copy that has been removed** would have been less code. But a rewind relies on such a copy showing nothing more.
- **Keeping a moved copy, in case it is ordered back,** was not built. A played world's log is soon trimmed past it, and an idle world is hardly more than its module.
- **Gathering while a voter is away** would save more moves, but the two nodes that are left then need to share the players. It was not tried.

## The clients

[The search](silent-nodes.md) was run again with the scripts that had shown B8901 and B8902, on six cores. The slowest player was 0.7 and 0.2 s behind the slowest world, where it had been 5 to 17 s. That is one run each.
Beside a dead machine, the slowest match took 0.5 s (B8903), and none of 3,000 newcomers waited over 4 s (B8904).
In the reboots above, a player's first answer came 0.2 s after their world served, and 0.5 s at worst, in the one run that was looked at.

## What stands in the way

- **The rebooted replicator is full** for its first second. On two cores a message waited 150 to 280 ms there. Idle worlds' hellos and pre-votes are read in the order in which they come, and only their turns give way.
- **A return still holds players for 10 s or more** on separate machines, and the survivors send every copy its log at once.
- **A large world still gets up to 2 MiB of log in one turn.**
- **A client trusts a spare socket that has been silent for seconds.** After several power cuts in a row it may say hello on one dead socket after another, and gives each up to 2 s from the opening of each good one.
  A storm whose nodes closed idle sockets after 1.1 s kept a player out for 19 s in that way. As shipped they wait 5 s. Counting that wait from the doubt should cure it, and was not tried.
