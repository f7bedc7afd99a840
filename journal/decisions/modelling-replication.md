# Modelling replication

An outside review found ten ways to lose data in our first design of membership and recovery.
The design that replaces it makes a voter a *life*, and lets a new life *stand in* for its
node's seat when every node agrees ([the protocol](../../docs/internals/replication.md) defines these). Its safety argument was one
sentence long: two quorums share a seated life, or two nodes of which at most one is harmed. We wanted that checked by
something that does not depend on a seed's luck.

`crates/model` does so with [`stateright`](https://www.stateright.rs). It calls the product's `rules.rs` and its types.

    ./x model                        # every scenario, then every broken variant
    ./x model twins --variant b      # one scenario, with changes taking effect when appended
    ./x model --flaw stale-listing   # the trace that shows why a rule is there

**The one sentence was not enough.** It holds for one configuration at one moment. Every flaw below comes from a copy that
still believes in an old configuration, or from adding up answers that were given at different times.

## What the model changed

The first three were found by hand while deciding what the model's steps should be, and it then confirmed them. Random walks
found the fourth. The fifth came from comparing the model with the code. Each has a scenario that fails without its fix.

1. **`node lost` was a harm that never ended.** The seats are a, b and c. c is cut off and replaced. a is lost and replaced.
   Much later b is rolled back, and c returns: b, c and the lost a are a quorum of the old configuration. With two seats it
   needs no c. Nothing on a disk can cure this, since to b it looks just like a reboot soon after the loss. So beside a lost
   seat, a stand-in counts only if the operator's command reached that very process. We first let a fresh reading of the
   directory serve as well, which also held; the product has the simpler rule.
2. **Stand-ins added up across time.** The same c still thinks that it leads. a is rolled back and acknowledges c's entry.
   a catches up with the real primary. Then b is rolled back and acknowledges it too, and c has every node, though only one
   was ever harmed. Votes add up in the same way. Now a candidate counts only lives that it knew when it stood, and a
   primary counts stand-ins only from an entry that it appended after meeting them, its *barrier*.
3. **A slow reader of the directory dropped a seated copy.** A node is moved off and back. Its copy is still running, so it is
   seated again, and only then does the node read the first order and drop it. Now a node is seated only once it has seen
   the order.
4. **With two seats, a second machine of one name is a harm that no one notices.** b commits with the second a, and is then
   wiped. The first a, which still has the seat, is elected without that entry. To each side it looks like a single wipe,
   after which progress is owed, so there is no cure. It is two harms, and beyond the fault model, but it limits our claim
   that two noticed harms stop a world or lose nothing. It also counts against dropping an absent voter.
5. **The permission of item 1 can arrive after the vote.** The model had sent it with each answer, and the code sends it in a
   later hello. A vote that b gave while it was harmed then gains weight once b has caught up and a is lost. The same hello
   names a committed entry that the stale candidate lacks, so it must end that candidacy. We had just concluded, wrongly,
   that raising the floor on a hello could be deleted.

## How it is built

There are five nodes, and a sixth machine that may take one of their names. A request arrives at once, late or never. An answer
is recorded when it is sent and counted by a separate step, which makes every answer late or lost at no cost in states.
Flushing, applying and reading the directory are steps of their own in the scenarios that are about them.

Items 1 and 2 span two or three whole changes of configuration, which is too deep for a plain search. So each scenario starts
from a scripted opening, and may take a whole fair schedule as one step: some machines talk until they have made every change
and committed a write. Item 2 then takes seven steps. The same schedule is the check of progress. From each state it is run for
every group that is a quorum of the configuration that the directory knows and of each later one, and for all machines together.

The other properties are checked in every state:

- An epoch has one primary.
- A committed entry is never replaced, and no later primary lacks it.
- It is on the primary and a replica when it is committed, and stays on two disks, counting harmed ones.
- No read that could be confirmed would miss it.

Scenarios that allow two noticed harms at once have the same checks, so there the world stops or loses nothing.

A lone founder that is put back does lose entries. There the checks are that a copy which has grown heeds no one who has committed something else, and that an id names one entry.
The model gives each such life an epoch that no other has, where the product draws one. It has no word to start again or to stop, and no copy that knows of no seat.

## What was searched

`scenarios/` has each budget. They are small: one to four elections, and up to two changes, three reboots and two harms.

| Exhaustive | Scenarios | States, A | States, B |
|---|---|---|---|
| Elections, reboots, slow disks, late messages | 5 | 7,705,075 | 5,886,623 |
| Wipes, rollbacks, damage, twins, two harms, trimming | 6 | 1,998,463 | 2,228,778 |
| Founding a world, and a cluster | 3 | 426,256 | 520,917 |
| Moves | 4 | 3,330,097 | 3,194,009 |
| A move, with applying as a step of its own | 1 | 49,701,196 | 400,974 |
| Replaced orders, moving back, two seats | 3 | 2,566,039 | 3,798,580 |
| A copy left behind, and dropped copies | 7 | 2,073,243 | 5,184,231, in 5 of them |
| `node lost` | 4 | 494,279 | 780,270 |
| A cluster of one founder | 2 | 15,461 | Not searched |
| A world that grows from one seat or two | 4 | 119,547 | Not searched |
| A lone founder that is put back | 2 | 1,893,903 | Not searched |

A holds in all 70 million of those states, and in 50 million steps of random walks with everything together. Progress is checked
in ten of the scenarios and in half a million further steps. The whole run took 8 minutes on eight threads of a machine that was
four times overloaded, most of it in `slow-apply-move`. The tests take a part that needs half a minute of one core.

## The two variants

In A, a change takes effect when it is applied, as the `raft` crate has it. In B it takes effect when it is appended.

| | A | B |
|---|---|---|
| Items 1 to 3 | Needs their fixes | Needs the same fixes |
| Rules of its own | The commit index is written with entries, and travels with votes. A copy applies before it stands. One more entry is committed before the directory is told | Any copy may stand, seated or not. One without a seat counts no lost disk |
| Who keeps them | The crate keeps two, and the others are a line each | We would, and we would have to count every quorum ourselves |

We expected B to be plainly simpler. As designed, it got stuck in `move`: a newcomer had the longest log, from a primary that
had not heard of its seat, so it refused the others its vote and could not stand itself. Letting anyone stand cured that, and
lost data in `two-seats-lost`, which took the second rule. That in turn leaves it stuck in `progress-walks`, when a seat is lost and the
leaver has the best log. We stopped there, so B is unfinished: that search fails, `half-filled-copy` did not end in 45 seconds,
`late-loss-to-primary` was not run, and most of its figures are from before the second rule and item 5. A is safe and no larger, so **we keep A**.

## Broken variants

There are 44, one for each clause of `rules.rs` and each rule of the protocol; `flaw.rs` lists them. 41 fail, each in a named
scenario, and the tests run them all. Three break nothing in seven scenarios and the walks that check progress:

| Without | Why it may stay |
|---|---|
| Catching up before being seated | Commits would wait for the newcomer. The model has no clock |
| A commit in the primary's epoch before a change | Raft needs it for changes of one voter, and ours are always joint |
| A primary's stepping down when its node has no seat | Its copy is about to be dropped |

The primary's own flush before a commit matters only to the property that says so. `is_quorum`'s refusal of an empty
configuration has no variant, because the model's new copies know the founding one.

## Mistakes in the model

- Our count of harmed copies forgot a wipe when the machine was then declared lost, and took a lost founder with an unknown
  seat to have been replaced. Each let a second harm in, and showed as lost data.
- The fair schedule let two candidates stand in step for ever, and let a primary seat a life that had fallen silent.
- `stateright`'s random walks print a wrong trace once they have passed over an impossible step, so ours never offer one.

## What it does not cover

- The `raft` crate's code, or ours outside `rules.rs`. Logs are compared whole, so probing and flow control are absent.
  Item 5 shows how a model can differ from the code in a way that matters. The simulator runs the real thing.
- Time. Progress is shown to be reachable, not to be reached under real timeouts. There is no handing over of the primary.
- A pre-vote does nothing here but carry a commit index.
- [An accepted loss](forced-election.md) is modelled without its pre-vote, and only once for a world. Deletion, restoring,
  read copies and the contents of snapshots are not modelled.
- The directory is a single sound row, even when the world is the directory's own.
- Anything past the budgets, except at random. States are told apart by a 64-bit hash, and which walks are taken depends on the
  number of threads.

## A second reading

Someone who did not write the model read the changes that had made it pass.

- **The count of harmed copies** is the fault model's. The two corrections each kept a second harm out that the model's
  own rules forbid, and `two-rollbacks` shows that a second one still loses data.
- **The fair schedule** skips a silent life and a change that could not be finished, as `next_seats` and `change_voters`
  do in the product. It cannot hide a loss, since safety is checked on the single steps too.
- **Twins left `two-harm-walks`** for a walk of their own with three seats, and the case with two is a scenario that must fail. So
  the claim became narrower, as item 4 says, and nothing went unchecked.

The broken variants use a copy of the rules, so three clauses were also broken in `rules.rs` itself: the bound on harmed
stand-ins, a majority of lives and not of names, and the floor. The model lost a committed entry with each.

It differs from the product in two more ways than are listed above. It had none of the rules for who stands and who is asked
after an accepted loss, which is where the simulator found most of its bugs; it [has now](forced-election.md). And its damage takes a whole log, where the
product's may leave a hole, or a configuration that is later than the log's end.
