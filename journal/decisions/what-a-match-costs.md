# What a match costs

## The problem

A match took 71 ms of processor time on six nodes, and 244 on 36. The target is 60, with four players inside after 150 ms (p99).
In a run on 120 machines, the directory's primary sent 72,000 packets a second while worlds were made, and the median node 12,000.

## Where the time went

Real nodes ran on one machine, each in its own network namespace, with data in memory and flushes of 2 ms. Matches were made from a bank of 1,000 rows, four players wrote to each, and it expired after 3 s.
A cost is what the whole fleet used beyond its idle cost, for each match. A virtual machine charges much for each waking of a thread, so the figures vary with the host. Packets vary far less.

| Before, at 10 a second, on 8 cores | 6 nodes | 36 nodes |
|---|---|---|
| In all | 89 ms | 229 ms |
| Replicators, with whatever shares their thread | 58 | 125 |
| The directory's executors, where they have a thread | 1 | 35 |
| Logs | 11 | 30 |
| Gateways, where they have a thread | 5 | 12 |
| The match's own executors, and jobs | 8 | 6 |
| Packets | 333 | 2,189 |

The profile is flat: on six nodes no function has 4%, and a quarter is the kernel. The cost is in how often a node is woken. Four things grew.

| What | Grew with | Now |
|---|---|---|
| A creation and a deletion are each an input, a round and its attestations. Every node was sent each entry and each commit, flushed them, and audited each view | The nodes | Batches |
| The node that was asked made links to the match's voters. A link costs 50 pings a second each way, and a stream of matches linked every node to every other | The nodes | It asks through the directory's primary |
| A world whose name has a predecessor leaps to a far position. That counted as over 50,000 transactions a second, so its nodes each pinned a core and polled on it | The matches that had ended | Cores go by transactions that have run |
| Every node counted the template's matches for each new one, and a voter read every run of deleted ids for each deletion | The live matches | No count until all matches together reach the limit; 64 runs for each deletion |

The third was found only beside 6,000 live matches and 3,000 deleted ones, on six nodes. A match then cost 315 ms, and 27% of the profile was polling. A world that woke with a long history could do the same.

## Batches

The primary sends a node that does not vote up to 16 messages at once, and four a second after that. The rest are merged, and go every 250 ms (`node/src/host/directory_batches.rs`). A node is sent its batch early:

- before the answer to a read, so whatever must be current still is;
- when the voters agree on a change to a world of which it has a copy, or to a node, a token, a template or the revision;
- at the next two agreements after it has forwarded an input;
- when they agree on a new world whose name was freed since the last batch.

A new match's voters so get the row, the round and the attestations in one message, and wait for no timer. No message is new, so a cluster of mixed releases works.

| Option | Verdict |
|---|---|
| Lease blocks of ids to groups of nodes, which list their own matches | A new kind of replicated state, and every look-up by name would have to find the group. Not built |
| Pause a learner's progress inside Raft | It touches the windows and probes, which other rules also set. Not built |
| Keep a node prompt for some milliseconds after it asks | It is too short on a slow disk, and at 30 a second most nodes would always be prompt. Not built |
| **Hold and merge the messages on their way out** | Chosen. To Raft it is a slow link |

The price is that a node's directory may be 250 ms behind, about worlds that it does not hold.

## Figures

36 nodes on 32 cores, old and new in turn, three runs of 6 s each. The host withheld much processor time in all but the last run of the new, and more from the old, which asks for more.

| | Before | After |
|---|---|---|
| 10 a second: processor time | 642; 548; 451 ms | 244; 194; 171 ms |
| Packets | 1,839; 1,713; 1,935 | 996; 960; 952 |
| Entering, p99 | 359; 396; 264 ms | 194; 145; 133 ms |
| 30 a second: processor time | 258; 296; 378 ms | 205; 215; 154 ms |
| Packets | 1,255; 1,210; 1,146 | 531; 536; 517 |
| Entering, p99 | 281; 265; 349 ms | 211; 173; 162 ms |

**The target of 60 ms is missed,** and that for entering is met only at 10 a second, in two runs of three.

Batches alone were run once, in builds with assertions, with 36 nodes on 8 cores. At 10 a second they took the cost from 455 to 304 ms, packets from 1,923 to 1,360, and the median entry from 271 to 126 ms.
The step from 1,360 packets to 960 is probably the relay's, though build and host differ too. The last two rows of the causes were not measured by themselves.

## A module and a template's rows, stored once by hash

Not built, since the profile does not ask for it. The match's own executors and jobs, which load the module and the rows, are 8 ms of 89 on six nodes, and less than 5% on 36.
A template of 3 MB cost 450 ms in an earlier study, so a game with such templates would gain. Each copy would still have to build its own tables.

## What stands in the way

In the quietest run, at 30 a second, the median node paid 3.8 ms for each match, which is a ninth of a core.

- A node has a part in about one match in nine, as a voter or as the one that is asked, and each part is still many wakings.
- Every node still runs both rules, and a creation weighs every node. Every view is still audited for 128 KiB. The directory's executors are 27 of the 154 ms, and the audit's functions lead their profile.
  Auditing less was not tried, since a flipped bit would then go unseen for longer.
- A match's primary links to the template's voters, so those three are linked to all. By count that is about half of the packets at 10 a second, and it does not grow with the rate.
- The idle fleet takes about two cores, nearly all for pings. At 10 a second that is as much as the matches.

## Wrong guesses

- We expected a hot function, such as the audit or the placer. There was none.
- We expected batches to remove nine packets in ten, and they removed three. Most of the rest were pings, on links that the matches had made.
- We took the polling for a directory that was truly busy.

## A burst of new worlds

Since [the control plane was paced](pacing-the-control-plane.md), this needs nothing more. Before the changes here, three nodes on 8 cores made 10,000 worlds in 48 s, 96 at a time, and the longest wait of twenty other worlds' players was 237 ms. That is one run.
Twelve nodes on 32 cores made 6,667 in 12 s with a longest wait of 76 ms, and after the changes in 9 s with 32 ms.

## Checks

`new_worlds_spare_a_bystander` requires that a drained node hears of thirty worlds in few batches, and that their voters wait for none. `worlds_are_asked_for_from_afar` requires that it makes no link to ask for one.

## A second reading

We went through every reader of a node's directory, to find those that had counted on its being only milliseconds behind. Two had.

- **A call to a new match was answered with a 307.** The public port decides whether to pass a request on before any gateway has brought the directory up to date. The redirect names a private address, and loses the token.
  On real nodes it happened within the first few matches of a stream. The port now asks the directory about a name that it lacks, and then decides. Keeping each body in case of a redirect would have cost every call memory.
  A WebSocket behind a proxy is still told to come back.
- **A message to a namesake could be refused.** A sender takes its directory's word for which world a name means, and refuses the message once that world is gone. So for 250 ms it could refuse one that was made after the new world.
  This was found by reading, and `bystander_hears_of_a_namesake` shows only the old row that it rests on. Every node is now sent its batch when a name that was freed since the last one is given again. To do so at every deletion would have undone half of the gain.

Issued tokens, unknown names, messages to names that do not exist and the lists of worlds each read through the primary, which releases the batch. Closures reach the world's own nodes at once. We found no fault in merging or in the relay.
Six real nodes, half of them of the last release, made 120 worlds with no retry, whether the directory's voters were old or new.

## With slow pings, and cheaper views

On 36 nodes at 30 a second, a profile with call stacks put a fifth of all the time into handing out the directory's views.

| Share of the fleet's time | Before | After |
|---|---|---|
| Each gateway compared every two views, twice. The executor now does so once for all | 10.5% in gateways | 2.9% |
| A directory too large to be audited whole had 128 KiB audited for each view, and now has 8. The rows that have changed are still all checked, and a flipped bit elsewhere is found later | 12.7% in listing | 3.9% |

With [slow pings](slow-pings.md) too, the whole fleet took 188, 193 and 202 ms for each match, against 212, 228 and 235, in turn on 8 shared cores. **Beyond its idle cost, which has halved, that is 149 to 158 ms against 132 to 147, so the target of 60 is still missed.**
A match now also pays for making its voters' links prompt. Beside 20,000 worlds and 200 players, whose links were prompt already, one run gave 87 ms, and entering had a p99 of 134 ms.
What is left is flat: a quarter is the kernel's waking of threads, and the directory's rules are 5%. Every node still runs those for every match, and a creation still reads every node's row.
