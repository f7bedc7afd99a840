# Fewer turns for a world that is only played

This follows [the express path](express-path.md) and [fewer entries](fewer-entries.md).

## The problem

On twelve machines the replicator's thread took 0.54 of a core with 15,000 players and 0.60 with 30,000. Every call visits it three or four times. Its profile was flat.

**That it is as full at half the load is partly by design.** Pressure lengthens passes and the gaps between entries once that thread is awake for half of its time, and so holds it between 0.5 and 0.8. What it costs shows in the replies, and not in its share.

## The limit

| | Must cost | Why |
|---|---|---|
| An entry, be it of calls or of a tick | Two turns of the primary: one to log it, and one to hand it over. Two items each way, and no turn of a standby replica | Raft counts the acknowledgements, and only committed entries are run |
| A round of hash checks, four times a second while the world changes | Two turns of each replica, and up to three of the primary. It rides in entries that are needed anyway, or else takes two | A wrong copy must be found within 290 ms |
| A played world in which nothing happens | A sample of its receipts' age in 5 s, and an audit in 10 to 25 | |
| A late voter or gateway | Nothing more | More work is the last thing that it needs |

The small night below logs 1,800 entries and 275 rounds a second. So it needs about 5,500 turns, and had 10,000.

## What it did cost

A build with counters noted each turn, each message by its kind, and the line that had set each alarm. These are of all six nodes of a small night on five cores, in a second. Each column is one run on a shared machine.

| | Keeping up | Overloaded | |
|---|--:|--:|---|
| Entries | 2,370 | 1,980 | |
| Turns | 11,900 | 12,200 | |
| Reviews, which each cost two to three short turns | 2,400 | 3,700 | |
| Of those, for an event that was not routine | 560 | 2,400 | Under overload, mostly standing waits, traces and calls for relief |
| Raft's messages, beside the items | 1,980 | 4,500 | Heartbeats, their answers, and the empty append and answer that each of those brings |
| Executors' reports, each with a turn that ran all the parts which move inputs | 4,550 | 3,500 | |

So **a node that fell behind made work for itself.** A voter that took 40 ms to acknowledge brought heartbeats to both voters, and a gateway whose changes had waited 5 ms brought a review up to every 20 ms. The night's typical reply was 63 ms.

The only long turn that recurred was the measure of memory, which read every awake copy eight times. It took 0.9 ms with 360 copies, ten times a second. The report to the controller and the archive's heartbeat took 1 to 2 ms, once in 1 and 5 s. No review or short turn took over 1 ms, but for lending a template.

## What was changed

| Change | The rule | What keeps its figure |
|---|---|---|
| Heartbeats | A primary that cruises sends the first after 240 ms, and not 40. Repeats are as before | A link shows each gap in its messages, and that brings a heartbeat at once, whether entries or acknowledgements were lost |
| Standing waits and traces | The first gets no turn, since it only slows what comes later. The second gets a short one | |
| Reviews | A calm copy on a node that is batching has one 500 ms after a short turn, and not 100. It is calm while it cruises, no move or removal is under way, the archive's next round is timed, and no report has had news | Each turn sets an alarm for when its executor would be 160 ms behind, and that brings a review. Each report renews the gauges of progress |
| Reports | On such a node, one gets no turn if no timer, round, attestation, message or waiting input depends on it | It is passed over only while a review is due within the usual delay, so a mistake here could cost time and nothing else |
| Caps | A world that even the fullest node within reach would not cap skips the searches of the directory for its holders | The answer is the same |
| Memory | The node adds up a table of footprints, and reads only the copies that have been lent since | Entries that a row holds count from its copy's next turn |

## What each gains

One binary, whose switches took turns every 1.5 s in the calm of `launch-night --players 500 --worlds 200 --rate 4`: six nodes on five cores of a 32-core EPYC virtual machine, whose other cores were full of compilers. It had no LTO or profile.
Each figure is the mean of four to six windows. The time is the processor's, for the replicators alone with their sockets. Like settings differ by up to 3%.

| | ms a second, in three runs | Gain | Turns; reviews, in the last |
|---|---|--:|---|
| None | 1,030; 1,059; 1,085 | | 10,270; 1,870 |
| Heartbeats | 1,039; 1,002; 1,006 | 4%, from -1 to 7 | 9,430; 1,530 |
| Standing waits and traces | 1,031; 1,077; 1,032 | None, since these nodes kept up | 9,860; 1,590 |
| Reviews | 1,002; 1,036; 1,001 | 4% | 9,420; 910 |
| Reports | 993; 1,013; 1,018 | 5% | 9,140; 1,880 |
| Caps | 1,011; 1,026; 1,039 | 3% | 10,290; 1,870 |
| **All, with the footprints** | **926; 935; 972** | **11%** | **7,570; 760** |

Timed by themselves in one run, looking at caps fell from 31 ms a second to 6, and the measure of memory from 48 to 28. The 48 is of a single pass over the copies, which was already less than the eight.
Standing waits were kept for their count. In an overloaded `fleet-capacity`, they and calls for relief had been 1,870 events a second, beside 2,390 entries, and each brought a review.

A node's whole time fell by 3 to 5%, since the replicator is a quarter of it here.

**No gain is shown in `fleet-capacity` as a whole.** These are of 1,800 players on three nodes of one core, which were eight to nine tenths full, on the same busy machine. No answer was wrong.

| | Before | After |
|---|---|---|
| Switches taking turns, in three runs: the replicators' ms a second | 671; 620; 661 | 607; 572; 595 |
| The whole nodes' | 2,795; 2,726; 2,785 | 2,757; 2,697; 2,757 |
| The two builds in turn: µs an action | 674; 771; 664 | 726; 774; 752 |
| Their reply p99, ms | 44; 68; 205 | 49; 59; 56 |

The new build took more time in each pair. The machine's load went from 50 to 130 meanwhile, and like runs differ by 16%, so we trust the switches more. That needs a run on quiet cores. Two of the runs with switches missed 134 and 26 calls.

## What failed, and wrong guesses

- **Fetching a copy's 12.8 kB ahead of its turn gained nothing:** 905 ms a second against 898. The misses are presumably behind its pointers, and in the code.
- **Repeating heartbeats every 240 ms too** failed a test of how much a slow link saves. Only the first one mattered, so the repeats were left as they were.
- **The first build showed lag that was not there.** A review that had just handed entries over left their time in the gauges until the next, and the shipped alert rings at half a second. It was found by reading each use of that time.
- We expected that scans of all copies stood in front of calls. They were 4% of the thread, and at most 2 ms long.
- We counted that the gap between entries halves the night's entries, and so the thread's time. On twelve machines, taking it away changed neither that time nor the replies.

## What was not built

| Design | Why not |
|---|---|
| Sending a poll's messages before its reviews | Reviews are now an eighth of the thread, which is 0.3 ms of a long pass. A replicator that has a core does not rest, and its typical pass is that short |
| No turn for a replica's attestation, while the primary's own is waiting | About 3% of the turns, by count |
| Short turns for calls for relief | They come every 160 ms, so reviews within 100 would be as many |

## What stands in the way

**Turns are within two fifths of the limit, and each still takes 25 to 35 µs on the shared machine.** The rest are reviews, the reports that follow a tick or a round, and the turns of replicas that have players.
In a night of 30,000 with the first four of these changes, the thread's samples were: the kernel 19%, the node's own code 17, replication and Raft 11, B-trees 10, the allocator 10, copying 7 and hash tables 5.
In the small night, with each library's time charged to its caller, writing to peers has 9%, decoding 3, and nothing else over 2.3.
A primary's two turns for each entry touch a dozen separate allocations, most of them the `raft` crate's. Less would take a row that logs and commits by itself, which [was refused](express-path.md#the-options) so that Raft stands behind every commit.

In `fleet-capacity` the replicator is 22% of a node's time, so even a free one would raise 1,200 players a core only to about 1,540.
