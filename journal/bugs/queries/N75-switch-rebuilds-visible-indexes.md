# N75. The switch of an upgrade rebuilt a table's indexes of visible rows in one go

**How it showed.** [UPGRADES.md](../../../docs/guide/upgrades.md#what-it-costs) bounds an upgrade's stalls at 50 ms. If it changed the columns, indexes or rule of a table whose rule shows some rows to everyone, the world
stopped at the switch, for about 0.7 s for each 2 million rows. The fix for [N26](N26-hidden-value-by-cost.md) caused it.

**The cause.** A draft kept the sieve's copies of the indexes only if the table's definition was the same. Otherwise the executor had them made again from every row, on the world's thread.

**The fix.** If the rule, the columns' types and the key stay, so do the copies of the indexes that stay. The draft makes the others as it converts and follows rows (`store/src/draft.rs`), with a sieve that the executor
gives it after the first step, or when the copy starts. From revision 5 each such copy counts as a tree in a step's work, and a table has a draft even if that is all there is to do.

The step at which an upgrade goes live is an outcome, so that work is counted from the two schemas alone: whether the table has a rule, and not whether the planner finds a sieve in it, or a copy was given one.
A copy that was given none, such as a replay, switches at the same step. The store still makes any copies that are missing after the switch, so no answer depends on the draft's having made them.

**The tests.** `the_switch_of_an_upgrade_does_not_read_a_whole_table` in the query crate's `upkeep.rs`. Its `switches.rs` compares the copies with ones built from scratch after each of 1,600 random upgrades
beside writes. In the world crate's `sieving.rs`, a copy restarts after each step, and all switch together.

On three real nodes, in a debug build on a busy machine, the rule of a table of 2 million rows with two indexes was changed three times beside a writer. Its longest wait had been 572 to 870 ms, and is now 34 to 43.

**What it cost.**

- An upgrade of a table with a rule takes up to twice the steps, or more if it adds one index and also changes the rule. One that changes only a rule had taken one step and now passes over the rows,
  even under a rule such as `owner = :caller`, which has no sieve. The upgrade above took 26 to 30 s, where it had taken about one. Steps are paced, so a release build too needs at least 12 s, by calculation.
  The old rule holds meanwhile. A publish over HTTP that outlasts its minute is told to follow the status, as for any long upgrade, and `reprise publish` has no limit.
- Until the switch the old copies and the new are both in memory. The new are counted in the node's memory as they grow, so they can leave too little for an upgrade's other drafts. As before they are in no quota,
  weigh no more than the table's keys and indexes, and at first never failed an upgrade alone, which was part of [N94](N94-visible-indexes-pass-the-room.md). They share no leaves with the whole indexes, as those made at a start do.
- The copies are still made at the switch in a world that has yet to reach revision 5, where steps cannot be added, if the upgrade converts nothing else in that table. That is [N93](N93-switch-before-revision-5.md).

**On a second reading,** no row was wrongly shown or missed, and no copy switched at another step.

- A new name for a column made the copies again, though a rename is promised to cost nothing. They are now kept, under every revision (`a_new_name_for_a_column_that_the_rule_does_not_test_costs_nothing`).
- Nothing tested that the executor gives an upgrade its sieves. The node crate's `sieving.rs` does, after the first step and after a start.
- The world crate's `sieving.rs` wrote one and the same row whatever it was asked to. It now writes on both sides of the frontier, and has failed and cancelled upgrades, a new revision and a migration function.
- `tenants/hidden.rs` now changes a rule on three real nodes beside writes, supersedes that, and kills and restarts the primary in the steps.
- A rule that stays cannot start or stop being too costly to plan, since that cost follows from its text alone.
