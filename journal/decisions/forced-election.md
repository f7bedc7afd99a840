# Accepting a loss is one forced election

**The problem.** `reprise recover --accept-loss` had had five patches, and still lost a whole log and left worlds stuck.
**The choice.** The best log that answers holds one election, among copies that answer, and needs every vote.
**The figure.** Five rules and a mode became three rules, which the model checks. We had expected less code, but the crate grew by about 70 lines.

## How we knew

[The first design](lives.md#accepting-a-loss-took-four-tries) kept the old configuration and relaxed its count. But each
survivor has its own old configuration, and an empty copy has the founding one. So every patch said which seats a copy
might skip, or when it must leave the election to another: five rules, a mode that spread by gossip, and a special change
to end that mode. None of it was in the model. [A sweep](../runs/simulator-bugs.md#500000-seeds-at-b2f4cbd) then found that a learner's
log was ignored (1061828), and that the best log could be with a copy which was not allowed to stand (19219).

## Options

We compared these on paper, and modelled only the last.

| | Why not, or why |
|---|---|
| The best copy appends a configuration and calls it committed, as etcd's `--force-new-cluster` does | There a person picks the copy. Here two can each take their log for the best, and would then both lead one epoch |
| Force a configuration of all the copies that answer | A world has three seats, and a read copy or a leaver would get one that the directory is about to take away |
| Force the listed voters, and let a majority of them elect | Two listings can differ by a node, and then the majorities need not meet. The model shows this (`forced-by-majority`) |
| **Force the listed voters, need every vote, and let any copy be the candidate** | Chosen. A learner leads just long enough to hand its log to the voters, and steps down as any leaver does |

The forced configuration exists only in the candidate's memory, and only while it stands or leads. Nothing is durable until
every seat has granted a pre-vote. If anything goes wrong, the world stops as before and the operator repeats the command. So
there is no mode to spread, and none to end.

## What the model said

It calls the product's functions for choosing the seats, counting the votes and voiding what is old. The product's side was
drafted in the same sitting, and was first run after the model.

| Search | States | |
|---|---|---|
| `two-harms` | 2,837,586 | Any two noticed harms and an acceptance. Progress is owed from every state, given the command |
| `rival-acceptances` | 3,179,533 | A voter and a learner are each told to go on, with different listings |
| `old-quorum-returns` | 54,672 | Two seated lives from before the loss stand again |
| `two-harms-in-a-move` | 55,877 | Two wipes at any step of a move, with progress owed |

Each of the three rules has a broken variant, which loses a committed entry.

Our first draft kept the old rule for who keeps a log: a copy that had voted for the very primary that it now heard from.
The model found a seat that had voted, missed the winner's few messages, and then heard from its successor. It threw away
the one unharmed disk, and the world could not commit without the third. Since every seat has voted, having a seat is the
better test, and each message now says who has the addressee's.

## The seeds

They play differently now, so each has a scenario in `crates/replication/tests/scenarios/forced.rs`, and 1061828 has one in the
simulator too. In 1055527 and 1286032 a world had been asked to be deleted, and old copies of it outlived that while the directory was
down. The command for the directory names no world, so it reached them too, and the check had not been told. That was the
check's mistake. But in 1055527 a copy elected itself alone, which it no longer can. We did not find out why 1406417 stayed stuck.

The simulator then found two faults in the new design, in about 30,000 seeds. Neither is in the model's reach.

| Seed | What happened | What was done |
|---|---|---|
| 7008616 | A leaver won, and dropped its copy on time, before the voters had fetched its snapshot | It keeps the copy while it leads |
| 9009506 | Three copies had equal logs, and each stood. A loser stood again in a later era, and so stopped the world that had just been revived | Of equal logs, only the lowest node's stands |

## What is left

- The operator's word is no longer remembered. If a link fails during the election, the command must be repeated. It repeats
  itself for three seconds.
- If the listings of two candidates share fewer than two voters, and neither can hear the other, both can win.
- If a better disk comes back just after the votes were cast and the election then fails, the world needs the command once more,
  although it lacks nothing. It then loses nothing.
