# N94. Indexes of visible rows can take more memory than a node has left

**This is fixed:** see [the reserve for visible rows](../../decisions/reserve-for-visible-rows.md). What follows was written when it had been fixed only for upgrades. The fix for [N26](N26-hidden-value-by-cost.md) caused it. That fix stays, because the old bug gave any guest hidden values, and this one takes a world that is large for its node.

**The last case.** A transaction that freed as much as it took always stood, so a capped world could trade plain bytes for rows that need the reserve. From revision 7, under a cap, one that adds index entries to a table with a rule must free three times their size.
That goes by the schema alone, since the planner may decide no outcome. So it also holds for rules that have no copies, which is its cost. Having the primary log the tables that have copies was not built, since it adds state to every world.
The test is `bulk::a_capped_world_cannot_trade_plain_bytes_for_indexes_that_a_rule_may_have_copied`.

**How it showed.** [LIMITS.md](../../../docs/reference/limits.md#neighbours) keeps a node's worlds, with their indexes of visible rows, to 75% of its memory. On nodes with 24 MiB for them, a public table of 17 MB was given a rule, and
the upgrade went live, though the copies of its indexes come to about 13 MB more. Writes that make such a table's hidden rows visible still add as much. No node has been made to run out of memory so.

**The cause.** A node counts the copies once they are there, and caps its worlds. But a cap, and an upgrade's room, refuse only what every copy measures alike, and the copies decide no outcome.

**The fix, for upgrades.** The primary takes what its own copies weigh so far from the room that it logs with each step, and a room of 0 is too little for any upgrade. So every copy, and a replay, fails
at the same step, and a rule needs room only for the rows that it does show to everyone. As with other drafts, the upgrade first waits and has its room counted again.
The copies that the last step makes are not seen in time, nor those of writes since the step before.

**The tests.** `an_upgrade_makes_no_indexes_of_visible_rows_that_its_nodes_have_no_room_for` in `tenants/fullness.rs`, and the two after it for upgrades that fit, or that make no copies on a full node.

**What it cost.** A change of rule needs room for the new copies beside the old, even if it only hides more rows. On a full node it fails if they pass 1 MiB. The table can still be made private then, and new code
under the same rule needs no room. No format changed.

**On a second reading,** nothing broke. With the primary or all three nodes killed part way, an upgrade that does not fit still failed, and one that fits went live. No write was refused during one that fits.
Logs before revision 5 hold no step with a room. The first test had been given a wait for the nodes to count their room. It needs none, since the primary counts its own at least once in about 14 steps and keeps to the least,
so it is again the case that showed the bug.

**What is left.** A write that makes a row visible leaves the world no larger, so no cap refuses it. The copies weigh no more than a table's keys and indexes, so a token whose quotas are small beside
the node's last 25% cannot exhaust it. `rows_do_not_become_visible_beyond_the_room_that_their_nodes_have`, in the same file, is expected to fail.

**What there is to try.** Neither has been tried.

- Nodes, caps and upgrades could count the copies as if every row were visible. That would refuse worlds and upgrades that fit, since their rows stay hidden.
- A cap could refuse a write that makes the copies heavier. Then the planner's reading of a rule would decide outcomes, and every replay would need it.
