# A restore is checked before it changes anything

**The problem.** `restore --replace` deleted live worlds, and only then met an empty plan, a full node or a token's limits. Its dry run differed from it in thirteen places, and never tried the filling.
**The choice.** One function checks a plan, and only its result can be fenced or recorded. The dry run is that function. **The cost.** Each state is filled once more, on the operator's machine, which takes twice its memory.

## How we knew

Outside tests at 2f4e801e found nearly thirty bugs in restores. The [record](restores-by-record.md) and the [planner](restore-planner.md) held, and the finds lay in the command around them.
Seven had one shape: something that could have been known beforehand was first met after the record ([B8301](../bugs/backups/B8301-early-time-deletes-every-world.md),
[B8302](../bugs/backups/B8302-replacement-does-not-fit.md), [B9201](../bugs/backups/B9201-token-deletes-what-it-cannot-fill.md) and others). Unless it says otherwise, an option below was rejected on paper.

## Will the world open?

| Option | Why not, or why |
|---|---|
| Repeat each guard in the command | A world has a dozen, and the next one would be missed. The bound on an outbox was such a guard |
| A trial world in the cluster, as a rewind makes | It needs room for the world twice, so a node that is half full could replace nothing. A dry run would change the cluster |
| **A trial world in the command** | Chosen. `past/src/restore/trial.rs` logs the real steps into a real `World`, as the real caller, at the cluster's revision and under the name's quota. The node's checks of a module are called, and not copied |

The plan is made again once the worlds are fenced, and so is the check. A state that has passed is not filled a second time, so a restore to a time keeps players waiting no longer. One of the latest state does, by one local filling.

## Will it fit?

| Option | Why not, or why |
|---|---|
| The directory's weights | They change in steps of 16 MiB, and count sleeping worlds. A node with many sleepers would refuse every restore |
| Fill with no cap, as a rewind does | The old world's rows stay for seconds after its deletion, so a large world could take a node past its memory |
| Set the room aside | A new kind of row, with a lease, for a race of a few seconds |
| **The placer, against what the nodes last said** | Chosen. Those are the figures by which a primary caps its world. The cap stays in force, and the filling waits for the old room to be freed |

**Our first sum was wrong** for a node that is over its limit, which reports only that it has nothing left ([B9964](../bugs/backups/B9964-sleeper-is-replaced-without-room.md)). There the weights serve after all, as the cautious figure.

A restore that deletes nothing asks only whether each world fits by itself. To add them up would refuse a whole cluster whose worlds fit only while some sleep.
In a large fleet a node hears only from its partners, so it sends the question on to the directory's primary.

## What was asked?

The check also compares the plan with the flags, with no knowledge of the planner. It refuses a plan that restores nothing, moves a pending name when no state was chosen, opens a closed name,
or loses a match's terms. Each of those decisions is made in one place too: `terms.rs`, `makes_copy` and `pending.rs`.

**A wrong guess.** We first thought that a world with no successor should refuse `--all --replace`. But to take a cluster back *is* to undo the worlds made since, so they are only named.

**Built and removed.** We wrapped the planner's facts, so that a read that failed would void the plan. The same rule had meanwhile been put in the bucket, which also sees the errors that the readers swallow, so that one stays.

## Random histories

`restore_histories.py` now also gives wrong times, issued tokens and one missing or damaged file, and requires closed worlds to stay closed. Thirteen histories passed on debug builds of this change: seeds 91001 to 91012, and one of 40 steps with only the new traits.
It has no full nodes, and no loss that `recover` accepts. It runs nightly and not in the gate, since a seed does not fix its timing.

## What it costs

- The command needs twice a world's memory, for each of its `--jobs`.
- The time that the trial takes has not been measured. It sends nothing and logs nothing, so it should be well below that of the real filling.
- States beyond the 1 GiB that it keeps are replayed three times, and not twice.
- `--replace` needs nodes of this release. Other forms go on with a note that room and limits were not checked.
