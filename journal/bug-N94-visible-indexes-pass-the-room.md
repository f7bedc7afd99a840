# N94. Indexes of visible rows can take more memory than a node has left

**This is open.** The fix for [N26](bug-N26-hidden-value-by-cost.md) caused it. That fix stays, because the old bug gave any guest hidden values, and this one takes a world that is large for its node.

**How it shows.** [LIMITS.md](../docs/LIMITS.md#neighbours) keeps a node's worlds, with their indexes of visible rows, to 75% of its memory. On nodes with 24 MiB for them, a public table of 17 MB was given a rule, and
the upgrade went live, though the copies of its indexes come to about 13 MB more. By the same reasoning, a capped world can make its hidden rows visible. No node has been made to run out of memory so.

The copies weigh no more than a table's keys and indexes, and twice that while an upgrade replaces them. So a token whose quotas are small beside the node's last 25% cannot exhaust it.

**The cause.** A node counts the copies once they are there, and caps its worlds. But a cap, and an upgrade's room, refuse only what every copy measures alike, and the copies decide no outcome.

**What there is to try.** Neither has been tried, and it takes both.

- A node could count the copies as if every row were visible.
- An upgrade could need room for that much in each table that has a rule. But from the schemas alone, that would also refuse honest upgrades under rules such as `owner = :caller`, which have no copies.

**The test.** `an_upgrade_makes_no_indexes_of_visible_rows_that_its_nodes_have_no_room_for` in `tenants/fullness.rs`, which is expected to fail.
