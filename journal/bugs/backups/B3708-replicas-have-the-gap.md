# B3708, B3703. A deletion and a feed did not wait for the log that only replicas had kept

**Found by** the outside check of [KN-14's fix](KN-14-archive-lags-and-may-have-a-gap.md).

**How it showed.** The archive was away. The primary had no room to spare and dropped log, while both replicas spooled it. The archive returned. A plain deletion just then left a gap for good (B3708), and `changes --follow` exited for a gap that was filled seconds later (B3703).

B3708 then failed to show in four runs, since the replicas had finished by the time that the primary had sent its snapshot. With a store that is quick for the primary and takes a second a file for the replicas, it showed at once on b27bd50b.

**Cause.** The primary is content once a snapshot bridges its gap, and every copy of a deleted world was dropped at once with its log and its spool. The same befell drained voters that were still in debt. The feed took any gap for a lasting one.

**The first fix** kept a deleted copy's spool and unsent entries for five tries, two seconds apart. A crash or a longer outage still lost them.

**Fix.** [Unsent log belongs to the node](../../decisions/unsent-log-belongs-to-the-node.md). The copy hands it over before it is dropped, and the node sends it whenever the archive is back. It sends nothing beyond the archive's end, so a forced deletion ends where it did.

A feed that follows waits at a gap, says so, and fails once the gap has stayed the same for two minutes.

**Options that were not built.**

- *The deletion waits for the other copies.* That needs a new message, and the primary does not know of drained copies. One replica that cannot reach the store would also bar every plain deletion.
- *The whole copy stays, as one that is moved does.* The directory does not say whether a deletion was forced, so one that is meant to free a disk during an outage would free nothing. And the copy would go on in a world that has no row.

**A node that was down during the deletion** may hear of it before it has learned the world's name, from its own directory or the world's state. Its spool then had only a nonce, and was dropped.
The sender now finds the name in the archive, whose folders are named for nonces (`archive/src/name_search.rs`). The limit on what a deleted world is sent is the same, so a forced deletion still ends where it did.
That takes a listing for each name in the bucket, at worst. So one pass serves all of the node's spools, and a job lists eight names and then lets others have a turn. With 10,000 names and 50 ms a listing, the gap is filled within about eight minutes (reasoned).
Loading the state for its name would cost a deleted world's memory and may fail, and a name in the log's first record would need a revision and help no older copy.
`one_without_a_name_fills_a_deleted_worlds_gap_and_goes_no_further`, in `archive/tests/spool.rs`, was seen to fail without the search.
The scenario `deleted_while_drained_voters_in_debt_are_down` covers nodes that were down, but 12 seeds of it pass without the search too. So no run of a cluster has yet needed the search.

**What is left.** The gap is filled just after the deletion is answered, and not before. A node that is cut off from the directory, and so cannot know of a forced deletion, still sends what it has, as on f116f0ee.

**Tests.** The scenarios `deleted_while_drained_voters_are_in_debt` and `deleted_while_drained_voters_have_spools`, which now have a power cut after the deletion, and were seen to fail with the planted bugs `deletion-forgives-a-debt` and `restart-forgets-the-spools`; `outside::a_change_feed_that_follows_waits_for_a_gap_to_be_filled`; and one in `past/changes.rs`.

**Cost,** by reasoning. Each replica of a deleted world writes and syncs one small file, and lists the archive once. After a deletion that is forced in an outage, the unsent log stays on disk until the archive is back or the disk is full. A feed that follows takes two minutes to fail at a lasting gap.
