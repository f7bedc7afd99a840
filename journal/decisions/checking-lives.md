# Checking lives in the simulator

## The problem

An outside review found seventeen failures that nearly two million seeds had mostly missed, and listed what the
simulator could not reach: two machines with one name, a corrupted directory, two harmed nodes, anything beyond
the fault model, and a thread that stalls for good. It also listed five excuses that had been added to the checks
after a seed failed. Meanwhile voters became [lives](lives.md), so the ledger, which is the simulator's record of
what each disk has synced, had to be written again.

## What the ledger believes

It believes only log records. It states the quorum rule again in its own words and does not call the product's,
since a wrong rule would then agree with itself.

The old ledger called an entry committed when some copy executed it. That is too late now: a configuration takes
effect without being executed, and a copy may replay for seconds while it votes. So any *claim* counts: executing
an entry, writing a commit index, putting a configuration in force, or proposing the next. The first claim is
judged against the disks, and every later one must agree with it.

Three checks are new, and look at causes instead of waiting for a loss. A new primary must hold every committed
entry. A life that goes on after a restart must have forgotten nothing, whatever was done to its disk. And a life
must have synced all that was committed when it began before it is proposed for a seat.

Two leniencies remain. After an accepted loss, a node that the world had moved from need not answer. And an ordinary entry may be committed under the configuration before the latest, because a new
primary may be one behind its log. A configuration's own entry may not.

## Beyond the fault model

Harming two copies at once tests "stops, or is right" with no new check: the ledger's quorum rule already refuses
the election. Both harms must show (a wipe, a lost log, an old image beside a mark). Two rollbacks that leave no
trace cannot be noticed by any protocol.

What follows `--accept-loss` was harder. We considered rewinding the true history to the surviving log. That means
rebuilding the model and every client's past, and teaching each check to ignore copies that have not yet heard.
Instead the checks stay on whenever a surviving voter has every entry, which is nearly always (62 of 64 such seeds
in 2,000). Otherwise the world is *forfeit*, and need only agree and commit again. Two scenarios play this
case under most seeds. Its players [now stay too](../bugs/checks/T3-the-simulators-excuses.md).

## What it found

| Seeds | What |
|---|---|
| 21, 25, 60, 68, 69 | A primary counted an acknowledgement from a process that it knew to have been replaced |
| 465, 3371 | A node whose directory was corrupted founded a world with other voters than its peers did |
| 3522 | A stand-in with an old configuration greeted none of the new voters, so `node lost` never took effect |
| 271, 319, 643, 827 and others | `--accept-loss` could not revive a world whose survivor had missed a move |
| 4273, 6713, 6468, 6587 | After `--accept-loss`, a primary was elected without a word from a present voter, even one with a whole log |
| 6293 | After a blackout, a primary with a hole in its log could not bring up a stand-in, so nothing was committed |

Our own mistakes were these. The operator declared a machine lost in the instant of switching it off, and told one
node where the real command tells all. An overstep was recorded as a lasting fault, so its victims were not told.
A scenario rolled a disk back to an image that was not yet old.

Seeds 1089 and 1432 wiped one node and stopped a world. The world had been founded on a disk that was replaced just
before, so it was born with a harmed stand-in. The directory cannot know of a wipe that races with a founding, so
such a seat now counts as the world's one harmed copy until that copy knows it to be filled (seed 60
showed that a commit which no disk knows of is not enough). That narrows the faults that are dealt.

The first version also dealt a lasting fault to only 10% of seeds, against 17% before, because a voter with a full
disk can no longer help a recovery. The fault now waits up to a second for a moment at which the fault model allows
it, and strikes 26%.

Eleven planted bugs of replication were tried on 250 seeds. Seven were caught within four seeds and
`trust-two-harmed-copies` at the 55th; `answer-for-any-life`, `trust-old-listing` and `ignore-floor` were not.

## The excuses

| Excuse | Now |
|---|---|
| Reaching a later epoch counts as a vote | Removed. Every vote must have been synced |
| No lasting fault anywhere if any world is short of a machine | Removed. Each world is asked by the rule for progress |
| A world founded on dead machines owes nothing | Replaced by the rule for progress. It is excused only if it has committed nothing, a founder is gone, and declaring one machine lost would not be enough. It then has two harmed copies, which is outside the fault model |
| An archive's gap beside a lost machine | Kept. It applies only if *every* voter is gone or has lost those entries. The world has lost nothing, and `docs/operate/backups.md` promises no more. It is a limit of the archive, and can come about within the fault model |
| A retired node need not exit | Kept, and **not** outside the fault model. Without it 29 of 2,000 seeds fail. No one calls a retired node, so one that has lost its disk or missed a move of the directory has no one to ask. `docs/operate/fleet.md` says to stop it by hand |

We looked at the last two again, and could remove neither. Each excuses a limit that the documents state, and no promise. A retired node that has lost its
disk knows no address, so only calling it for ever could reach it. And the archive could be spared its gap only by stopping worlds while it is down.

Two came later. A world that has ended owes nothing while the directory is down for good: its clients are told that it is being deleted, and only a directory can finish that.
And a machine that is not listed, and has never had the directory, refuses a publish only after 12 s. So it is excused one that came too late for that to fall within the run, and no other request.

A revision may rise past a machine that has been declared lost. That goes by the disk that the directory has last seen, so its replacement counts again
(`replacement_holds_the_revision_back`, and the planted `pledge-for-a-replacement`).

## How often an operator is needed

| Seeds 4000 to 5499 | Needed an operator | Failed |
|---|---|---|
| An absent voter keeps its seat | 110 | 4 |
| Two voters drop it after a second | 103 | 23 |

That is 73 in 1,000, where the aim was 30. The old protocol needed one in 23 of 300 seeds, with two thirds as many
lasting faults. The count says more about the storm than about practice: a fifth of the storms end with a blackout,
a fifth of the clusters keep no marks, and the lasting fault strikes in that very instant, before anyone could have
dropped a seat. In 49 of 131 such seeds the machine was still running, but could not write or be heard. The extra
failures with two seats were mostly worlds that stayed down, and were not diagnosed.

## A second reading

Someone who wrote none of these checks compared each with what it replaced. The question was whether it is as strict, or
else gives way only outside the fault model.

| Change | Verdict |
|---|---|
| The ledger counts lives | As strict. One vote an epoch is now asked of a life and not of a node, but an unharmed disk must keep its vote across lives. Promise 10 is judged when a life is seated, since stand-ins vote by design |
| An ordinary entry may be committed under the configuration before the latest | Sound. The entry that leaves a joint configuration needs both halves, and so carries every earlier one |
| A deposed primary may seat anyone | Too lax, since an election deposes no one for good. It now needs a commit in a later epoch |
| Any copy may be dropped once a loss is accepted | Too lax. Now only one whose log is from before the loss |
| A copy whose incarnation rose through damage may lose entries | Sound. It is another life, its node must have been harmed, and it must keep its epoch and vote |
| Holed nodes skip the snapshot audit, further losses and lasting faults wait for them, and `EveryLogRots` takes only committed entries that others keep | Outside the fault model, which allows one damaged copy. Any damage to one node is still dealt as `Damage`, with lasting faults beside it |
| A seat founded on a stale sighting counts as harm | **A narrowing.** No copy of that world had been harmed, and one wipe then stops it until the loss is accepted. It costs availability and no data. `docs/internals/replication.md` now states it as a limit |
| A full or stalled disk may need `node lost` | **Weaker than before**, when a full disk never needed an operator. It follows from the design, in which a stand-in's vote is durable. Each such call is counted |
| `can_find_directory` compares nodes and not rosters | Stricter, since it asks more retired nodes to exit |
| The five excuses | Two are gone, and a third is now outside the fault model. **The archive's gap and the retired node remain, inside it** |
| A snapshot's attestations are waived once a machine is declared lost | Too lax. Now only in a world where that machine has had a seat |
| Tokens may write, and `Grants` bounds their worlds | Revocation is checked as before. The bound was loose by one, since it left out the game that the tokens also cover. An off-by-one in the product now fails 43 of 250 seeds |

Three checks were missing. A life that goes on had to keep only its *committed* entries, though a primary may count any
that it has synced. What a recovered log calls committed was not compared with the truth, nor was what is put back into a
hole. With them, a log that is cut without a new incarnation fails 1 of 250 seeds.

Running the checks found one bug. After an accepted loss, the directory's best log took a voter that had forgotten its
seat to have left, and was elected without it (3 of 1,000 seeds). Such a voter is now told that it has a seat, and is asked.
