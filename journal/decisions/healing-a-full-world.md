# Healing a world whose thread is nearly full

It follows [replay by measured time](measured-replay.md).

## The problem

With 4 GB of cold, indexed rows, costly calls and a background job, a restarted copy took 64 s to serve, a rebuilt one 90, and a cold start 79. The targets are 20, 40 and 20.
`heavy-calls --full` is now that run. It measures the thread and corrects the players' pace until the thread is 92% busy, so a faster build or machine is no easier off.

A copy that begins `g` seconds behind a world whose replay fills a share `r` of a thread needs `g r / (1 - r)`. So there are two things to cut.

| | Made of | Before |
|---|---|---|
| `g` | The snapshot's age, any absence, fetching and loading | A snapshot is read back whole by one job, and the copy then rests for as long again. So its age grows with the world |
| `r` | What play puts in the log, times the cost of replaying that | The same as the thread's load. At 0.92 each second behind costs 11.5, and a background job takes whatever calls leave |

## Scouts: replay that is faster than play

Over half of a costly call is waiting for memory, since each lookup is a chain of misses and the next lookup's key depends on it. A trail cannot help, as it only repeats the session's last call.
But a copy that is behind knows its inputs ahead. So jobs run the coming calls on a frozen view, roll each back, and keep only the paths of its lookups. The executor fetches those side by side, a level at a time, just before the entry.

On a bare world of 2 GB, six rounds of 3,000 calls of `prospect` each way, in turn, on a busy machine. The scouts ran a whole round ahead, so the cache kept nothing of theirs.

| µs a call | |
|---|---|
| As in play | 132, 89, 91, 119, 140, 101 |
| After a scout | 47, 52, 80, 73, 51, 70 |
| Of that, fetching its 145 paths | 10, 10, 21, 17, 10, 13 |
| The scout, on its own core | 125, 99, 182, 150, 144, 114 |

**A call's random numbers had to change.** They were a hash of the batch's seed and the position, and no one knows a position before every earlier tick has fired its timers. A scout would have drawn other rows.
From revision 8, a session's call hashes its session and sequence in place of its position. A client chooses those, but before the batch's seed is drawn. Timers, hooks and HTTP calls are as they were, and are not scouted.

| Not chosen | Why |
|---|---|
| Keeping the scouts' writes, and only checking their reads | It would save the module's own time too, but an outcome would depend on it. A wrong path costs only time |
| Addresses in place of paths | Each leaf that the world writes under a frozen view moves, and paths were there already |
| A peer sends what its own calls read | Its trees have another shape, so it would send keys, and pay for them in play. In a cold start there is no such peer |
| Scouts only between two ticks, where positions are known | That is a millisecond of work, so every scout would need a view of its own |
| Scouts in play | An entry is run as soon as it is committed, so there is no time to be ahead in. A primary that falls behind does get them |

Scouts give way where they would not help. A reducer is passed over once three calls in a row have made under 24 lookups, and after eight fruitless jobs there are none for 16,384 entries.
There are none on a node that is batching, is short of memory or has under four cores, nor for a module that declares its memory, nor in a world that has ever taken the process down.

## Slack while a voter is behind

A voter that is 320 ms behind already told its peers. The primary now holds background timers to their tenth of the thread meanwhile, for up to five minutes.
Deep pipelines shrink as they do for a slow gateway: in the scheduler's model they went from all of the thread to 30%. Otherwise one that fills the thread leaves a replica nothing to gain by.
Costly calls are left alone, and so are a game server's account and the one that newcomers of one address share.

Players' own calls are not slowed. They would be refused to mend a world that is serving them, and giving way begins with background work.
An absent voter slows nothing either, since it may be away for days.

## Recent snapshots

While the thread is over half busy, a world of over 1.25 GiB is in a hurry. Its snapshot is read back by one job for each 1.25 GiB, up to four. It is written without a rest between steps,
and the copy rests for at most 10 s before the next. The last two were added after the run at 4 GB, and **have not been timed by themselves**.

| Not chosen | Why |
|---|---|
| Patches in between, which are not read back | It would cost fewer cores. But only a snapshot that has been read back may be lent, so a rebuild would gain nothing |
| Those as differences from the last proven one | A leaf remembers only two generations, so one that is written in two would go out whole, at 40 times the size |
| Reading back only the patch | It does not know the hashes of the rows that it replaces |

## Measured: a miss at full size

These runs held background timers to a hundredth, which [was taken back](#a-second-reading). So a world with a background job heals more slowly than they show.

**At 1 GB,** `heavy-calls --full --gb 1 --players 2000 --seconds 15`, with everything on eight cores of a Zen 5 machine that was otherwise full. One run each, without LTO, and the pace was then corrected only before the job began.
The two found very different paces for the same load, so they compare poorly. Scouts and snapshots shared those cores with three nodes.

| | Actions a second each | Restart | Back after 15 s | Rebuild | Cold start |
|---|---|---|---|---|---|
| 34c6607e | 9 | 11.4 s | 24.3 | 17.0 | 5.4 |
| With scouts and slack | 17 | 6.8 | 28.8 | 21.3 | 5.5 |

The second had no wrong answer, but **52,000 misses while a voter was down or behind,** which are [not new](#a-second-reading). The first ran out of time before it gave that figure.

**At 4 GB,** `heavy-calls --full --seconds 20`, a guided build on an idle Zen 3 machine. Two runs went side by side, on 16 cores each, and both were stopped after 270 s.

| | Thread | Restart |
|---|---|---|
| Scouts, slack and reading back switched off | 90% busy | Not back when it was stopped |
| With them | 92% | **139 s, which misses 20** |

A rebuild and a cold start were not reached, and there was no time to try each part by itself.

**We had guessed that reading back was most of a snapshot's age. Here it was probably writing.** A run of 3 GB on a starved machine showed the nodes' logs. When the replica was killed, a minute after
the world had been filled, every node's newest snapshot was still from before the end of the filling. So the restart replayed all of the play. One job writes at about 200 MB/s, and rested for half of its time.
The scenario's usual 60 s of play give that first snapshot more time than our 20 did.

**At 2 GB, with everything,** on the eight cores, with 1,500 players and 10 s of play: a restart took 44 s. After an absence of 10 s the copy was not back 78 s later, when the run was stopped. Its logs showed three things.

- Replay made 30,000 positions a second and play 21,000, so `r` was 0.7. Scouts had little of a core, and the executor still spent a quarter of its time in lookups.
- The copy began from its own snapshot at position 242,000, while its peers had one at 1,012,000. Fetching that would have saved 25 s of replay, and so over a minute.
- The scheduler was refusing costly calls from before the first kill. So the misses come at least partly from a thread that is 90% busy, and not from healing.

## What is left

- **Fetch a peer's newer snapshot in place of a long replay.** Today a copy does so only if the log has been trimmed, or if it is losing ground.
- **Time it again** at 4 GB with the usual 60 s, and with each part by itself.
- **Write a snapshot's indexes side by side.** Each has its own sweep, but they share one packer.
- **Scout timers.** A background job's reads are as cold as the calls', and its seed still depends on its position.
- By the formula, 20 s needs `g` of 15 s at `r` = 0.55, with loading among them. So even then the snapshot may be only about 10 s old.

## A second reading

**One slow voter could slow the game, for ever.** A copy whose executor is stuck goes on saying that it is behind. [Overload](overload.md#replicas) has the rule that this broke.

| While any voter was behind | Now |
|---|---|
| Background timers had a hundredth, and TIME-6 had been reworded to allow that | They have their tenth, and the promise is as it was |
| Ordinary timers had half, backlog or not. So a game whose tick takes 60% ran slow | They are not held |
| A heavy account whose calls take over 100 µs had its window halved with each, down to one call at a time | Only cheap calls count as a pipeline |
| A game server's token, through which all its players may act, was cut to 16 calls at a time | It is left alone |
| All of it lasted for as long as the lag | Five minutes |

In the scheduler's model, a player who made 1,000 calls of 200 µs a second waited 1.4 s at the p99 beside a laggard, and 4 ms without one.
Keeping the promise adds up to 0.09 to `r` in a world with a background job. That was not timed. A voter that catches up and falls behind by turns starts its five minutes afresh.

**The misses are refusals by a thread that is 90% busy, and the old code has them too.** This is `heavy-calls --full --gb 0.5 --players 2000 --seconds 10 --seed 7`, before the changes above.
It is one run each, without LTO, with three nodes and the players on eight cores of an overloaded machine. So it shows no gain in healing, and could not: scouts had no core to spare.

| | Answered a second | Misses in 10 s of calm | While healing | Restart | Return | Rebuild | Cold start |
|---|---|---|---|---|---|---|---|
| 34c6607e | 17,800 | 5,977 | 56,388 in 60 s | 8.6 s | 25.6 | 25.6 | 3.0 |
| With scouts and slack | 20,300 | 2,916 | 35,509 in 68 s | 10.9 | 38.8 | 17.8 | 6.3 |

**The seed** was read and not broken. It has only logged inputs, so replay, forks and restores agree, and before revision 8 the same 24 bytes are hashed as ever. A sequence runs once in its session, and the hooks that a call causes run after it, by their positions.
The batch's seed is drawn after the client has chosen, and is never used for another entry. A game's test that expects particular numbers from a connected player's call needs new values. The templates' tests expect none.

**Scouts** were read too. They run in their world's lane of jobs, a panic in one ends only that job, and the executor passes every entry of a stretch, so its index stays within it.
A scout is stopped only between entries, so one whose calls loop on the old view may hold a job thread for an entry's budgets.
