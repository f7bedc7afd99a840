# Upgrading Reprise itself

## The problem

Copies replay inputs, so two binaries that disagree about one price disagree about the state. During a rolling
upgrade two binaries always share a world. A publish already recorded the version of the rules that are compiled into its
module, but nothing covered the host's side, and nothing said when a new version was safe to use.

A mechanism with only one revision cannot be tested, so we looked for a rule that deserved changing.
[The prices](metering.md) had one: an update paid for every index of its table, whether or not it touched them. At a
million rows, one that moves no entry ran at 0.58 of its price and one that does at 2.08. Revision 2 gives back the
other indexes' share. It is a refund, and not a later charge, so no call that passed before can begin to fail.
`pore` in the mischief module is out of budget under revision 1 and succeeds under 2.

## The choices

Only the chosen side of each was built, so these are arguments and not measurements.

**Where a node says what it can run.** The obvious place is an input of its own in each world, like `Compiled`, with the
world counting them. But such a claim outlives the process that made it: upgrade A, roll it back, and while it is down
B and C complete the set. So a node says it in every ping, and the primary logs all the words at once, in the one input
that switches, and only if it is hearing from all of them. A node can still be rolled back between its ping and the
commit. Nothing can close that gap, so safety rests on the other half: a copy that is too old refuses.

**Each world alone, or the whole fleet.** If a world switched when its own three nodes were ready, then in the middle of an
upgrade it could not be repaired on to a fourth, placement would need every world's revision, and there would be no one
moment at which rolling back ends. Every node replays the directory, so its revision already means "everyone can". No
world goes beyond it. Placement then needs one test, and one node with `--max-revision` holds everything. The cost is
that one dead node holds everything too, until it is retired.

**What a node that is too old does.** The path for faults would have rebuilt the copy, failed again, offered the input to
`fail-input`, and then taken a peer's unproven snapshot from beyond it. All of that is wrong here, so it has a path of its
own, which only stops. It goes on logging and voting, since the others may need it to. That binds later revisions: see
[FORMATS.md](../../docs/internals/formats.md#revisions).

## What we got wrong

- We meant the executor to look at the input before running it. But the directory passes over a switch that lacks a node
  which has only just joined, and that very node would have refused a revision that never came. It now looks afterwards.
- A migration's functions may be run at any time, and again after a restore, so they cannot go by the live revision.
  They are always priced by the first.
- The first real-process test found that a node which is too old could not say so when asked. It refuses the directory too, so
  it could not look the world's name up, and the request waited. It now answers at once with the directory's reason.

## In the simulator

A quarter of the seeds begin with old binaries, and an operator upgrades them amid the storm and rolls some back, often
too late. At "Give each world a revision, which rises at one position once every node can run it", the four planted bugs
were caught within 42 seeds.

## Still open

No older *build* has been run beside a newer one: `--max-revision` stands for it. Revision 2 changes a price and no format, so
the rules for formats have not been tried.
