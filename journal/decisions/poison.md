# An input that no copy can run

## The problem

We commit and then execute, so an input that trips a fault in our own code is already in the log, and
every copy meets it again at every replay. If the fault is an abort, three nodes and all their worlds
are in a crash loop. Two things are needed: to know which input it is, and a way on without it.

## Whom to blame

1. **A breadcrumb in a mapped file**, written before each entry. This was the plan. But it says what
   each world was doing, not which one died. After a restart every world replays at once and spends
   its first quarter of a second compiling a module, so a bystander would be found at the same entry
   twice quite often. A `kill -9` looks the same. Telling them apart needs replays in solitary
   confinement, and quarantines that expire.
2. **A handler for the fatal signals.** It runs on the thread that faulted, reads that thread's position
   from a thread-local, and appends 32 bytes to a file that is already open.

The second; the first was not built. It costs a thread-local store for each position, and blames
neither a kill nor a bystander. The shell reads the same thread-local after a panic. It misses an input
that gets the process killed for lack of memory, but that is more likely a world that has outgrown its
machine, where dropping the input would be the wrong cure.

## Failing an input, which we built and then removed

The decision is logged after the input, so copies read the log ahead of the executor. Checks now come
before inputs in an entry, so that this decodes no input.

The hard part is "only if no copy has executed it".

1. **The operator asks each node, then logs the decision.** A node can be restarted on a fixed binary
   in between, run the input and tell a player.
2. **Each copy pledges, durably, not to run it.** A wiped disk forgets its pledge, and a pledge needs a
   way to be withdrawn when the fix arrives first.
3. **A motion, consents and objections in the log**, with no promise to abstain. A copy may run the
   input whenever it can. But a new state serves only once it has caught up, and nothing executes past
   an open motion, so no one sees the result. The order of the log then decides: an objection first,
   and the input stands; the last consent first, and that state is thrown away.

We chose the third. It writes nothing of its own to disk, and a fixed binary withdraws the
motion simply by objecting. No snapshot is taken between a condemned input and its motion, so one that
is found there is known to be wrong.

A copy must also know that it never ran the input in an earlier life. The hashes in the log show that
to within a round, and a word in shared memory covers the rest unless the machine has rebooted. Closing
that last gap would take a flush before every reply. We admitted to it in the documents.

## Rewinding instead

The vote was safe, as far as we know, but it reached everywhere. Every copy read its log ahead of the
executor. Snapshots, reads and the archive had to wait for open motions. A read copy could run only what
a voter had run, which took two more messages, and a voter that was leaving had to run up to its removal
first. Five seeds of the simulator failed on the ways that these met. All of that served a fault that needs
a bug of ours. Removing it took out 1,199 lines, and put in 113.

`reprise rewind` is a restore, from a voter's own folder, to the position before the input. It adds nothing
to replication. Only the chosen options below were built; the others were rejected on paper.

**Where the state comes from.** The archive is optional, and lags. A node could replay and send the state, but
it would need a new kind of transfer, and would replay next to other worlds. The commands that look into the
past already read a running node's folder, so we use that, at the price of running on a voter's machine.
One thing was missing: a log records late what is committed, and in a stopped world perhaps never. So a
stopped copy names the entry and its epoch, and Raft's log matching does the rest.

**Keeping the name.** Shipped clients know the name, so a new one is no cure. Restoring under another name and
then swapping would keep three copies throughout, but the archive and the tokens go by name, and nothing else
ever renames a world. Our first version saved the state in a file, deleted the world and restored it. Until it
finished, that file was the only copy outside the archive, so one lost disk could lose acknowledged writes. A review
would not have that. Now the state is first restored as a spare world, which is deleted last. That needs nothing
new in the nodes, and costs a second restore and, for a while, twice the memory. The file stays, so that the same command
can carry on with the quota and the read copies.

We also began by setting the old quota before the rows, which would have deleted
a world that was over its quota and then failed to restore it. The quota is now set last.

**Knowing that nothing is lost.** A copy that is stopped at an input may have run it before, with another
binary. The word in shared memory says so, until a reboot erases it. The vote then fell back on the hashes in the
log, and missed the last quarter of a second. Now a node trusts that word only if it has served the world since
the word began: to serve, it must have run all that was committed. That closes the gap and reads no log. The
simulator used to spare the word in a power cut, and now erases it. The price is that one reboot of a stopped
voter makes the command ask for `--accept-loss`, though probably nothing is lost.

Read copies are asked like voters, since they no longer wait for the voters. One that has shown the input and
then been removed is missed, and `docs/operate/recovery.md` says so.

**The pause.** If the input was a timer or a `disconnect`, the restored world would run it again at once. So it
runs no reducer until a publish. A refusal in the pause keeps no receipt, or the retry would be refused too.

**Old archives.** One that records a failed input replays to the right state only if the replay fails that input
too. We kept that code at first. Then the formats broke anyway, so it went: the archive is now version 2, and an
older one is restored by the release that wrote it. Only the error code stays, to hold its number.

**What the simulator found.** In 6,000 seeds it rewound 146 worlds without `--accept-loss` and 248 with it. One
seed failed (1143): a request that raced the world's deletion was refused as `malformed`, and not as
`unknown_world`. The gateway now checks the request again when the directory refuses it. Three planted bugs are
caught: ignoring a silent copy after 2 seeds, trusting the word after a reboot after 493, and ignoring it after 757.

## The fence

A sweep of 500,000 seeds had five in which a node got a fixed binary after the copies had been asked and before the
deletion. The world ran on, and the rewind then undid what players had done. Asking a second time had only narrowed
that window. The missing rule was that an answer must not be able to go out of date.

| Option | Why not, or why |
|---|---|
| The deletion names the position, and is refused if the world has passed it | The directory deletes, and does not know a world's position. Whoever tells it is out of date in the same way |
| A flag in the directory's row | A world serves while the directory is down, so a restarted node could serve before it read the flag |
| Each copy notes the survey, in shared memory or on its disk | The first does not outlive a reboot. The second misses a copy that is made afterwards |
| **An entry in the world's own log, which no copy runs** | Chosen. Stopped copies still commit entries. A copy serves only after it has run all that a primary says is committed, so one rule covers restarts, wipes and new copies |

Two more rules were needed. A copy that has stopped takes no snapshot while it is fenced, since it may still hold requests from
before. And only a primary that has stopped logs a fence, so a late request cannot halt a world that has been cured. The price
is a flag, `--cancel`, for a rewind that was cut short between the fence and the deletion.

The first version searched only the entries after a log's base, and took a base beyond the fence to mean that it had been lifted.
But a damaged log begins after its hole. Given a fixed binary, such a copy put the earlier entries back, ran past the fence and served:
20 of the first 24 seeds of `fence_behind_a_hole` lost writes. Entries that are put back are now searched too, and only a snapshot
from beyond a fence shows that it has been lifted.

The simulated operator used to leave the binaries alone during a rewind, and those seeds got round that only by a rolling
upgrade. It now changes them on purpose. The fence also makes it ask the copies at least twice, so the planted bugs of a rewind
are harder to catch: ignoring a silent copy took 2,342 seeds, where it had taken 91, and the two bugs in
a node's record of how far it has run were not caught in 1,708. All three are now hunted in the scenario
`one_copy_has_shown_the_poison`, whose first seed catches each.

## What went wrong with the first design

- **A world with three different hashes still answered over HTTP.** A request that has been brought up
  to date is served even by a copy that turns sockets away. We found this by reading; reads are now
  held back during a dispute.
- **A stopped copy would not lend its snapshot** (seed 930). Any fault made it distrust the one that it
  had loaded, so a wiped peer could never come as far as the input, and so never consent.
- **A dispute could last for ever** (seed 50), when the primary was one party and could not reach the
  third voter. It now hands over to the copy that can.
- **Failing a timer loses what its row held** (seed 928). A Lanternfall offer is a timer that holds the
  item, and `check_items` rightly failed after one was condemned. The model had assumed that it cannot.
- **`verify` called a quarantined folder sound.** The process had died before the log recorded that
  the entry was committed, so the replay never came to it.

## Figures

On a busy 32-core machine, in a debug build, one run each: from sending a call that one copy runs
differently to that copy's report took 107 ms on a replica and 156 ms on the primary. Both were serving
again 10 ms later, in a world of two rows. Rounds are 250 ms apart.
