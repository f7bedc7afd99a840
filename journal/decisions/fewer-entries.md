# Fewer entries and passes, as a node fills up

## The problem

A small world pays for each entry of its log on three nodes, whatever is in it, and a node pays for each pass of its shards.
In [`fleet-capacity`](../runs/where-a-fleets-time-goes.md) an action made 0.87 entries: 0.60 for calls, 0.17 for ticks and 0.10 for hash checks alone.
Nothing gave way as a node filled up, and one thing got worse. A shard that was 80% full sent its worlds' turns to the pools, whose threads had only the same two cores. So 0.74 turns for each action woke another thread.

## What was built

| Change | The rule | What keeps its figure |
|---|---|---|
| *Pressure* | From 0 to 100%, as the fullest shard is awake for 30 to 70% of its time, over about half a second. Waiting for a core counts. It is 0 unless the node is batching | |
| Longer passes | 1.5 ms, rising to 4.5 with the pressure. A pass's allowances and its watchdog grow in proportion | A ping that waits out a longer rest is not counted as a stutter |
| A gap between a world's entries | 0, rising to 8 ms. It is counted from the last entry, so a call after a quiet gap does not wait. Nor do 64 calls, or the scheduler's own queue | |
| Ticks ride | A tick is the first input of the calls' entry, and takes waiting checks along | A tick with a backlog, and a background tick, stay alone |
| Timers wait for a call | For a sixteenth of their delay, up to 40 ms. A row does not say when it was written, so a world goes by the shortest delay of the last 0.64 to 1.3 s | A 30 Hz tick waits 2 ms at most, and does not wait for the gap |
| Rounds ride | A round is due 230 ms after the first change that no round covers, and takes an entry that comes a little before then. Its attestations may use the time that it did not | The attestations are logged within 290 ms of the change, as before (ORD-15) |
| One replay for each round | A standby replica reads attestations as they come, and runs them at once only if they differ from its own. It repeats its own after 750 ms, not 250, since it has not looked | A wrong replica learns of it sooner than before |
| Fewer audits | A copy of up to 64 MiB with no players waits 20 to 25 s, not 10 to 15. A player's arrival makes the pass due | A flip is still found within 30 s |
| A full shard keeps its worlds | It sheds them only if the node has a core beyond its shards' and one more. So that they can still be spread, a node has a gateway for each of its first four cores | |

Nothing waits in the directory, in a dispute, during an upgrade, or within 100 ms of a message between worlds. No input's meaning changes, so none of this waits for a revision.

## What each change gains

These are of a 32-core EPYC virtual machine that ran three slices side by side, each on three nodes of two cores, and nothing else. The builds had no LTO or profile.
`fewer-entries-switches.patch` has the switches, and the script that flips them in running nodes. Each figure is the mean of two windows of 1.5 s, and each column is one slice. Like windows differ by up to 8%.

Each change alone, at 800 players a core, in µs an action:

| | 1 | 2 | 3 | Gain |
|---|--:|--:|--:|--:|
| None | 541 | 540 | 536 | |
| Ticks ride, and timers do not wait | 567 | 546 | 534 | None |
| Ticks ride, and timers wait | 524 | 549 | 526 | 6 |
| Rounds ride | 543 | 572 | 528 | None |
| One replay for each round | 562 | 558 | 535 | None |
| Passes of 4.5 ms | 521 | 517 | 505 | 25 |
| A gap of 8 ms | 555 | 550 | 527 | None |
| **All of those** | **479** | **492** | **449** | **66** |

Only the passes stand out of the noise by themselves, and the whole is well over the sum of its parts. Our guess is that one kind of entry alone is enough to keep a world's turns as frequent as before.
The counts are exact where the times are not. At 600 players a core, for each action:

| | Before | After |
|---|--:|--:|
| Entries with calls; with a tick and no call; with checks alone | 0.63; 0.19; 0.10 | 0.49; 0.04; 0.02 |
| Short turns of a copy | 7.8 | 4.2 |
| Reports of an executor | 1.34 | 0.99 |
| Passes | 0.30 | 0.14 |
| Attestations, for 0.07 rounds | 0.24 | 0.21 |

Further changes, each alone on top of those, at 1,000 players a core and full pressure:

| | 1 | 2 | 3 | Verdict |
|---|--:|--:|--:|---|
| None | 466 | 450 | 447 | |
| Passes of 3 ms; of 6 | 465; 447 | 461; 445 | 462; 443 | 4.5 stays. A reply waits for about three |
| No gap; one of 16 ms | 450; 432 | 442; 431 | 439; 442 | 8 stays. It gains little on a shard whose passes are already longer than that |
| Replicas replay on the replicator's shard | 447 | 440 | 442 | Not kept. It is within the noise, and loads the one thread that cannot be split |
| Reviews each 500 ms, not 100 | 445 | 445 | 430 | Not kept. It is barely out of the noise, and every part of a copy would hear of things later |
| No audits at all | 448 | 432 | 433 | That bounds what fewer audits can gain. The profile gives them 5% |
| Shards split and shed at 95%, not 80 | 350 | 346 | 390 | |
| Shards never split or shed | 322 | 333 | 327 | That one thread was then full, so part of this is batching, and replies were slow |

The last two rows are why a full shard now keeps its worlds.

## The whole

One run each of 700 players a core for 8 s, with 0.3 GB, on eight reserved cores of a machine that was compiling on the others. They share physical cores, so the rows are only roughly alike. No run had a miss or a wrong answer.

| | The machine's load | µs an action | Reply p50; p99, ms | Watchers' p99 |
|---|---|---|---|---|
| Before | About 75 | 660 | 31; 99 | 193 |
| Fewer entries and passes | About 75 | 563 | 34; 89 | 221 |
| And fewer audits, and no shedding, with one gateway | About 140 | 571 | 32; 60 | 117 |
| The same with two gateways, as shipped | About 140 | 597 | 34; 65 | 88 |

**The targets of 1,300 and 1,900 players a core are missed.** With fewer entries and passes alone, a quiet machine answered every call of 1,100 a core at 394 µs an action, where the build before did not finish. But the reply p99 was 73 ms, and the watchers' 128.
With two more slices beside it, the same size collapsed. No search has been run on the shipped build. Shedding's gain has not been measured on a quiet machine, but for the two switches above.
`busy-world`, `transfer` and `failover` have one world, so their nodes do not batch, and none of this applies to them. They were not run again.

## What was not built

**One WebAssembly instance for a template and its matches.** A prototype that shared one among all worlds gained 16 ± 11 µs. Matches have 3% of a launch night's players, and about a twentieth of its entries, so this would gain under 1 µs.

**Checks once a second, and audits of idle replicas once a minute.** Both would change a figure that the manual promises.

## Wrong guesses

- That a node's time would fall by as much as its entries. They fell by two fifths, and the time by an eighth.
- That the cost of entries was the largest thing left in this part. Shedding was larger, and was found only because a switch for the shards' bounds was there.
- That a benchmark could let twelve worlds' players in at once. The nodes collapsed on the arrivals, at a size whose play was never measured.

## A second reading

Nothing broke. One node of this build led three worlds beside two nodes of f116f0ee, all batching, with about 20 calls a second in each, and was killed once. It was also run as their replica.
No timer fired early or twice, none was lost, and no copy differed. Both builds' `verify` replayed its folder to the same hashes. These are of one run of a debug build, on a loaded machine.

| A world's timers | Fired | Late by, ms: p50; p99 | The same under f116f0ee |
|---|--:|---|---|
| Set 0.7 to 1 s ahead | 873 | 20; 43 | 1.1; 11 |
| The same, beside one that repeats every 33 ms | 2,401 | 2.0; 9.4 | 1.1; 14 |
| Set 0 to 50 ms ahead, beside some that breed | 662 | 1.1; 9.8 | 1.1; 14 |

`misstep_while_checks_wait_for_company` held for 40 fresh seeds. A poison tick beside calls was only read: it is the first input of its entry, so the calls behind it have not run, as when they had an entry of their own.

A call usually takes a timer that is due along, ahead of it. One that leaves the scheduler's queue, or goes with a check whose time is up, does not. So a call can run up to 40 ms after a timer was due, and before it.
