# The planner of restores

**The problem.** The plan of a restore lived in the command, in 62 methods that read the bucket and the cluster while they decided. Only tests on real nodes
could run it, and each batch of patches brought new bugs. **The choice.** The plan is a pure function in `past`, from the facts of an archive and a
cluster's ledger to a record or a typed refusal. A model drives it, with the directory's real rules, and counts coins. **The figure.** It passed 160,000 random histories with 3.8 million restores, after six faults that
took from 400 to 27,000 histories each to find.

The [directory's part](restores-by-record.md) and [what a world hears](what-a-world-hears.md) have entries of their own. This one supersedes most of [the restore plan](restore-plan.md).

## The argument

A message is lost or doubled only if some log that counts has heard from log that does not. So the planner keeps one invariant: **all that a counted log has heard counts.**

- **A whole cut** makes that true from nothing. The worlds that the directory lists go back until none has heard beyond another, or from a world that is not yet born.
  The directory answers for the deleted worlds, and goes back too. No earlier restore is examined, since the directory lists only what those left.
- **Any other restore** keeps it true. It reads only the log that stops or starts counting, and checks each line that this log has dealt with. A live one never agrees, so no
  live world is asked. A deleted one counts wholly or not at all, and its log is checked in turn.

## The seam

| Option | Why not, or why |
|---|---|
| Gather every fact, and then decide | Which replays are needed depends on the decisions. Gathering them all is every position of every world |
| A function of a `Bucket` alone | A history with real worlds takes a second or two, and the rare faults below came once in 20,000 |
| **A trait of facts** | Chosen. A replay answers it for the product, and a table for the model, in about 15 ms a history. Stories with real worlds test the replays |

The planner starts no thread. Its caller runs its jobs, and is told which fetch and which replay. Each answer is sought once.

A test must show that each rule is needed. `planted` bugs need a build of their own, so they could not run in the gate. Instead a request may name a `Rule` to leave out, which a
release build ignores. Most stories are told again without their rules, and assert that they then fail.

## What the first model left out

| Case | What the planner does | What else we considered |
|---|---|---|
| A world with no module | It stands at its source, or is made empty. A message may stay bound to it if it never opened | Taking every such sender back fails any restore of a cluster that was lost during a long filling |
| Eras | A life is read from each of its eras, the latest first | A life for each era. But a peer hears only a nonce |
| A data folder | It is the latest source of its life. The archive still gives what it lacks, before or after | |
| Which cluster | The last that had listed a world or written a record. Each record names every other cluster of the archive, with its last heartbeat | The position of the old directory, which stays put while its worlds play on |
| The last heartbeat | That of the second latest node | The latest. One node that outlives the rest would make every archive seem to lag |
| A time after the last heartbeat | Refused, unless a later cluster had been founded by then | Allowing the margin would weaken BAK-11 |
| A life from before revision 8 | If it lasted until then it is the first of its line. If not, and it has traded, it takes `--accept-loss`, as does undoing a trade with it | |
| A cluster that is not replaced | Its lives count for nothing here, so they come in only with all their peers. Their forebears are read from their own states | Making all its names pending, which would be absurd for one world that moves between clusters |
| A world that is excepted and cannot be restored | It counts as deleted without its state, and takes no other back | |
| A hub that has forgotten peers | Unless it is named, it is taken to have heard everything | |

A refusal names every world that is needed. Each peer that objects is tried at the same time, and then its own peers. A live one that began after that time is named for deletion.

## What the model found

The port has worlds that are slow to open, `--replace`, `--except`, a first restore by name, matches that expire, and the real rules of the directory. Each find below is now a scenario or a story.

| After about | Fault | Cause |
|---|---|---|
| 400 histories | A message ended as unknown | A first restore by name silently dropped an old world whose name had been taken. It now refuses |
| 18,000 | The same | That check told worlds apart by name, and not by line |
| 21,000 | The same | One record replaced a world and undid it, and kept no final receipts |
| 20,000 | A coin was doubled | We skipped the check for a forced deletion if no member could trade. A member whose archive lacks its opening seems unable to |
| 6,000 | A coin was doubled | See below |
| 27,000 | A coin was doubled | A successor that is made empty has no state that names its parent. Once its row had gone, it counted beside the life that it replaced |

**Our worst guess** was that to bind a message to a successor needs only that successor's source, since the message follows the line. It spared senders a needless rollback, and
over 50,000 histories passed. But the line can then end at the source again, whose final receipts say that the message never ran, and later grow into the successor that ran it.
Now only a successor that never opened can be done without.

One of the first model's 13 rules proved needless here. It asked an undone line again about its accepted losses. To have heard from any life is to have heard from the first, and the
first always counts through its birth, so the rule for forebears covers it. Its scenario stays, and fails if messages do not follow lines.

We also first filled a pending name whenever its position was within the margin before the time that was asked for. A test of the command showed that a second try at a later time then gave the first.
The pending position is now only a fallback.

## What others found

A check on real nodes found advice that could not work. We had named a peer by its present name, and tried the life of its line that still counts. A command finds a life by the name that it had at the point,
so a renamed peer could not be restored as advised, and a point that had been undone took one refusal for each hop. The advice now follows the command, and says when only another time will do.

The simulator found a needless refusal once in 400 histories. A world that was born just before the loss was not known for new if the directory's recording began within the margin.
A test of the command found a silent loss: the forebears of a life from a cluster that is not replaced were not read.
The check on real nodes found another, in an archive with no directory: a world kept the outcome of a message to a newborn one of which the archive had nothing. It now goes back, if it first met that one within the margin.

## Scale

Counted in the model, for 20,000 worlds through which one coin passes in turn:

| Plan | Replays | Other questions |
|---|---|---|
| A cut in which every world goes back for the one before | 60,001 | 100,002 |
| A refusal that names all of them | 40,000 | 5 |
| A restore that undoes all of them, deleted | 40,000 | 200,001 |

Each of those tests takes 5 to 8 s in a debug build on a busy machine, with the building of its history. A member is looked at again only for the lives that have moved, and a line that moves is first checked
by itself. The old search passed over every world in each round, and this takes up to 20,000 rounds.

On a real archive a small world costs 13 requests. Forty ended matches cost none, since the root is never listed, and a log is listed only from the snapshot that is needed. Eight segments are fetched at once.
We did not run 20,000 real worlds, or a real store.

## What it costs

- The planner is about 4,500 lines, against an estimate of 550. The two rules themselves are about 1,300. The rest reads archives, covers the table above, and words the refusals.
- The first restore of a lost cluster replays every world, even if it is of one.
- A name's folder is listed to find a life's eras. That grows with the matches that have had that very name, until they expire.
- A world that can trade takes `--accept-loss` after a forced deletion, since its archive may lack a message. So it does if a message follows poison in its log.
- A restore to a time within a long filling may have to take a sender back to before it bound a message to that world.
- One case still rests on clocks: a world that passed a message on and was deleted without its state, while clocks were over 30 s apart.
