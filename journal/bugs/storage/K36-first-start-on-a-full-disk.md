# K36. A node that first started on a full disk counted as harmed

**How it showed.** In one seed such a node was made a founder of a world, under a disk id that it never flushed. After a power cut it had another, and one real harm then stopped the world.

**Cause.** A node showed its life to its peers before its first write was durable.

**Fix.** The fix for R4 has mended this too: a node has no link until its log has flushed the cluster's founding, and the steward lists the life only of a node that it has a link to.

**Test.** `identities::a_node_that_first_starts_on_a_full_disk_founds_no_world_until_it_has_room`. It was written after that fix.

**Cost.** None.
