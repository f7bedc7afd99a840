# Voters are lives

**The problem.** Membership and recovery lost acknowledged data. **The choice.** Raft's ids are lives, which cannot
forget, and recovery is Raft's own election with one more way to count. **The figure.** 38 kinds of message became
29, but the code [did not shrink](#it-is-not-smaller). [docs/internals/replication.md](../../docs/internals/replication.md) describes it. This
entry supersedes [old disks](old-disks.md) and [changing voters](changing-voters.md).

## How we knew

An outside review of d455708 listed 17 failures. Ten lost data, elected two primaries or gave a wrong answer. A machine
that was replaced under its name, and then came back, cost up to 702 acknowledged calls. Three stale or empty founders
served last week's world beside this week's, six runs of six.

We had let a Raft id forget, and then patched each consequence. A *suspect* fetched and merged logs by a protocol of its
own. A *roster* could be taken from six sources, five of them on one node's word. A move took four entries so that a
suspect would know whom to ask. Tombstones held rosters, and a missing row could forge one. Each patch was right for the
seed that had prompted it.

## Recovery: three designs

All three make a rebooted copy a new life, which is seated by a joint change. They differ in what happens when no
majority of seated lives is left.

| | How | Why not, or why |
|---|---|---|
| A round that installs new seats | Collect a promise from every node. The best log appends a configuration of the present lives, which takes effect at once, and Raft starts again under it | **Unsafe**, on paper. With two machines under one name, two rounds can each install a configuration, and their majorities need not meet. Making the entry durable on every node first does not help: a copy that has it, and does not know it to be committed, still campaigns under the old seats with a stale twin. It needs a joint step that is committed by the every-node rule, and by then it is the third design with its own messages |
| Changes that take effect when appended (variant B) | The every-node rule is the quorum rule, and Raft's configuration follows the last entry | The crate applies changes when they are committed, so we would go on editing its state, which is what the old `membership.rs` did. [The model](modelling-replication.md) compares the two |
| **The crate's own changes, and stand-ins counted beside it** (variant A) | New lives vote and acknowledge by the crate's rules, and the crate ignores them. We count them again, and call `become_leader` or `maybe_commit` | Chosen. There is no recovery message, no recovery state and no second way for entries to reach a log |

We had expected variant A to need a round of its own, with promises and the adoption of the best log. It turned out that
a vote *is* a durable promise, and that Raft's comparison of logs *is* the adoption.

We had also expected to consult every configuration that a log leaves possible. The applied one is enough, for the same
reason as in plain Raft: a log is at most one configuration ahead of its commit index, and neighbouring configurations
share a half. Consulting the later one too would have had three voters wait for a silent joiner, which was one of the 17.

The count is always on, and not a mode. So a primary that outlives both its replicas needs no election at all.

## Remembering why a copy is in doubt

The first sketch stored a reason with each copy (rebooted, empty, old or damaged), to be cleared once it had caught up.
Clearing it is one more step to get wrong. Instead a life has a disk id, which changes only when harm is noticed, and a
seat records it. "Harmed" is then a comparison between a life and its seat, and ends by itself when the life is seated.
It also covers a case that the stored reason missed: a replaced machine that returns has a sound log and a good mark, and
is harmed only because the world has moved on to another disk.

## Tombstones became a floor

A dropped copy used to answer for ever, with the roster that had left it out. Now a node without a copy says nothing, and
so completes no quorum. The one danger is a node that is given the world again, and whose empty copy then helps a stale
node and a rolled-back one. That copy gets a floor from a fresh read of the directory. The price: a node that restarts
while the directory is down cannot begin a copy that it did not have.

Deletion is now a row, and dropping a copy takes two rows that agree.

## What we got wrong

The model found three flaws in the design as first written down, all inside the fault model, and before the code had run.

1. **We added up stand-ins over time.** "At most one is harmed" is true at each moment. A replaced primary could still
   keep an acknowledgement from one rolled-back copy, wait until that had been repaired, and get one from the next. Hence
   the rule that all must be known before the question.
2. **We made `node lost` durable and spread it by gossip,** so that one command would do for ever. But then the loss is a
   harm that never ends, and a copy that is rolled back a year later makes two. The fence is still durable. The permission
   to count the seat is held only by processes that heard the operator, and the seat is given up at once.
3. **We meant to drop the joiner's offer** as needless. A node whose listing lags would then drop a copy that had just
   been seated again.

The simulator found a fourth in its first 300 seeds, 24 times. We had deleted the code that forgets what a replaced process
acknowledged, reasoning that a seated life's word is good for ever. It is, for safety. But a primary whose own flush was
late then committed an entry on the word of a replica that it knew to have been wiped, and promise 1 says two disks.

Once it could corrupt a node's directory, it found a fifth. That node ran `create_world` differently, made its copy at once,
and so founded the world with voters of its own. A fresh listing is not a true one. Copies now come and go by a listing
only when a majority has attested its hash, which costs a new world one round of comparison.

The first advice to operators was wrong too. Nodes that start together were each told, for a millisecond, to declare the
other lost, and an empty copy, judging by the world's founding configuration, could advise accepting a loss during an
ordinary election. Now only the copy with the best log judges, and it waits two seconds before it names a node. The fault
test then caught the same advice once more, for a tenth of a second, as a node came back that a stale directory did not list. So a node
that is within reach is ruled out only by its own word, and the verdict itself must last before anyone is told or can act on it.

## Accepting a loss took four tries

`--accept-loss` waives the bound on harmed stand-ins. That was not enough, since the best log that is left may be from before
a move, and then waits for a node that has dropped its copy. We first skipped any seat that the directory did not list. The
simulator then had an empty founder elect itself, alone, beside a voter that had everything; and when the directory was the
one behind, it skipped a present voter. Now a seat is skipped only if its node says that it has no copy, or is away and not
listed, and no copy stands while any voter has told it of a better log. A copy keeps its log only if it voted for the
winner. This is the least tidy part of the protocol, and the model does not cover the skipping. It has since
[needed another patch](../runs/simulator-bugs.md#500000-seeds-at-b2f4cbd), and has been replaced by [one forced election](forced-election.md).

## A notice that could be lost

A primary that stepped down told its read copies once. If that was lost, an idle view stood still. Repeating the notice
needs a list of who is owed one. Instead each message names the one before it on its link. A copy that sees a gap from its
primary says hello until it is answered.

## Should the survivors drop a long-absent voter?

If two voters give up the seat of a third that has been away for long, either of them can reboot and need no operator. But
if one of them then dies, the third can no longer stand in for it. We built both. It is one condition in `moves.rs`, and
`reprise sim --drop-absent-after MS` turns it on. A storm lasts up to 20 simulated seconds, so the waits here are short.

| The seat is given up | Seeds | Needed an operator, in 1,000 | Failed, in 1,000 |
|---|---|---|---|
| Never | 10,000 | 63.5 | 3.2 |
| After 3 s | 10,000 | 63.3 | 4.0 |
| After 1 s | 10,000 | 62.8 | 18.5 |
| After 0.2 s | 8,769 | 54.7 | 46.0 |

The failures in the first row had other causes, which were being mended at the time. We did not diagnose the extra ones seed
by seed. Most are worlds that stayed down, and a fifth are drains that were refused. So for each call on an operator that
dropping saves, it adds about five or more failures. **A seat is given up only after `node lost`**, when the absent
machine could never have stood in anyway.

That leaves the target of 30 in 1,000 missed. The simulator ends a fifth of its storms with a power cut on every machine, and
then often takes one machine away for good. Three new lives of which one never answers look exactly like a rolled-back disk
beside a stale one, so no protocol that assumes one unnoticed harm can go on unasked. One case is worse than before: a
stand-in's vote must be flushed, so a disk that stalls or fills for good, beside a reboot, now needs an operator too. That
was 49 of 131 calls in 2,000 seeds. What has changed is the call itself: one command, with no restart.

### Letting a stalled disk answer from memory

We then sorted 221 calls in 3,600 seeds. In 86 the missing voter was a stand-in with a stalled or full disk, and in all but a few of the others it was
dead. So no rule for disks can bring the 67 in 1,000 below about 40.

We built the rule that might have come closest. A stand-in whose disk has stalled votes and acknowledges from memory, and counts towards a quorum of
every node if it has no seat and the other two have flushed. The model bears that out, in 11 million states with stalls, rollbacks and two machines of
one name. It also shows both conditions to be needed: a seated life may not do it, and a request must reach only the process that it was meant for.

It brought the calls from 67 to 62 in 1,000, over 20,000 seeds. In four of five remaining cases that we read, the stalled node had been wiped earlier,
and had no copy to answer for. Nor does it help when that node has the best log. That is too little for a new message and a new exception in the safety
argument, so **we did not keep it**. The target of 30 cannot be met under this storm and this fault model.

## It is not smaller

We expected the successor to be far smaller than 8,772 lines. It is larger.

| Lines | d455708 | Now |
|---|---|---|
| The protocol: elections, recovery, membership and the log | 2,497 | 2,426, in `crates/replication` |
| Snapshots, the archive and placement across the fleet | 2,644 | 2,760 |
| The world's time and receipts, with their tests | in other files | 419 |
| The rest of the replicator, which joins these to a node | 3,631 | 3,927 |
| All | 8,772 | 9,532 |

The second way of fetching logs, the roster's phases, the tombstones and the vote on an input are gone. In their place came
things that the old code did not do: repairing an entry from a peer, scrubbing, `node lost`, accepting a loss, saying what
stands in a world's way, and handing over from a stuck executor. Most of the 8,772 lines were never the protocol, and we
had not counted before we guessed. What did change is that the protocol is a crate with no node in it, so a scenario for
it is twenty lines and runs in milliseconds. Of the 29 kinds of message, 11 are Raft's own and 3 more are the protocol's.

## What the scenarios would miss

`./x mutants` breaks one line at a time and runs the crate's scenarios. We ran cargo-mutants over the six files that
decide (`rules`, `recovery`, `membership`, `primary`, `group` and `obstacle`), wrote a scenario for each survivor that
mattered, and tried the survivors again. The scenarios went from 32 to 88. The other files have not had a run.

Of 486 mutants, 22 do not compile, 441 are caught (7 of them by hanging), 2 were in a guard that we deleted, and 21 are missed:

| Missed | Why we left it |
|---|---|
| `>` as `>=` between configurations, twice, and between floors | Equal values replace each other |
| A vote's field in `write`, the window in `start_raft`, and the epoch of a message that we hand to Raft ourselves, twice | Something else sets the same value, or the message says only what is already committed or checked |
| `<=` in `write` | It guards only a coverage mark |
| `meet`, the early return before counting stand-ins, `<=` in `take_ready` and in `count_held_acknowledgements`, and `applied` at the start | More work, with the same result |
| Where a new follower's probe begins, twice; one more empty entry; the threshold for pacing a learner | One entry more or less is sent |
| A rejection waits for a flush | It is only later |
| A vote from an epoch that has passed is sent | The disk holds a later epoch by then, so no second vote can be cast. The simulator's ledger is stricter |
| The index and commit of the empty append | Not safety. They matter only to a copy that holds the primary's base without knowing it to be committed, and **no scenario has that yet** |

Some survivors had been serious: an acknowledgement that left with an earlier flush, one from an earlier epoch that was
counted, one merged into another primary's, and a vote forgotten at a restart. The code was right, and nothing showed it.
The tool does not delete a whole condition, so we took out ten by hand. One of them, that a vote counts only while its
process is the one that we know, looked needless and is not: without it a forgotten stand-in needs no operator's word.

Reading for the scenarios found three faults in accepting a loss. A copy that heard of it, and was not asked to vote, kept
the old history and acknowledged the new, because the crate never compares entries below its commit index. A copy that
caught up by snapshot went on accepting losses for ever. And an empty copy elected itself if the best log went out of reach
for a moment, after which that log was wiped. It also found that `node lost` fenced a healthy node if it was given to one
that had no link to it. And if two seats of the best log's configuration had since been moved from, the
world had no quorum once the accepted loss ended. All five are fixed.

## A window full of lost messages

The 30-minute fault test with a fleet failed at `de1ddf9`, after 426 s. Nothing was lost, but a move did not end within its 30 s. A paused
voter had been moved off a busy world, with some 2,000 messages to it in flight. As a learner that was far behind, its window was narrowed
to four, and Raft frees one place for each heartbeat, which would have taken up to 82 s. The simulator's windows are at most 256, so there it
was only a delay. A learner whose window narrows below what is in flight is now probed afresh, and a scenario fails without that.

## What it costs

Three alternating runs of `./x bench busy-world`, with three nodes on one 32-core machine and 2 ms flushes.

| | d455708 | `bc9809e` |
|---|---|---|
| Reply p50, ms | 4.72, 4.72, 4.73 | 4.76, 4.81, 4.83 |
| Reply p99, ms | 6.04, 5.93, 6.04 | 5.98, 6.16, 6.10 |
| Longest stall, ms | 6.4, 9.6, 6.4 | 7.1, 19.6, 6.9 |
| Server cores | 6.91, 6.85, 6.91 | 7.03, 7.22, 7.32 |
| Memory, GB | 5.39, 5.50, 5.51 | 5.15, 5.19, 5.19 |

The second column has the new scheduler too. Only one pair of full `failover` runs finished. d455708 had no misses and a worst gap of 516 ms.
The new code had 62,030 misses, and a p99 of 55 ms before any fault. Its steal time was 0.59%, which is over the limit for a run to count.

Short runs at `8cf43e3` with that run's seed (`--faults kill --repeats 1`) had no misses, and a p99 of 15.9, 6.6 and 6.1 ms before the faults; the
first had 3.4% steal. But killing the primary left a gap of 352, 418 and 362 ms, where d455708's was 300 and 244, with a third run that timed out.
So failover may be about 100 ms slower. We have not found out why, and the full comparison is still owed.
