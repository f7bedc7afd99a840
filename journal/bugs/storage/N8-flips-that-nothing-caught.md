# N8. Some flipped bits were caught by nothing

**How it showed.** By reading. Also, once among 21,000 blind flips, a primary archived an entry that the other copies did not have.

**Cause.** Seals cover entries and hashes cover rows. Neither covers Raft's counts, a live query's own state, or a request that has yet to be admitted.
A flip in what a replica is taken to have acknowledged commits an entry on one disk alone. That would explain the sighting, as would the
[pointer](U1-flipped-entry-outvotes.md) that was fixed before.

**Fix.** A copy keeps a second count of what its peers have said (`crates/replication/src/counts.rs`). Before it acts on Raft's state, the commit index must be
one that another copy has acknowledged or named, a primary must have had another's vote in its epoch, and the epoch and vote must follow from those
that it last wrote. If not, the process exits. The second count is cruder than the first: it takes any other copy's word, a learner's too.

**Test.** The last five of `crates/replication/tests/scenarios/flips.rs`. The very last is of a false alarm: a lone forced primary committed by its own
word, and gave way before that was counted.

**Cost.** A few comparisons for each message.

## Live queries

**How it showed.** A bit was flipped in the value that a live query compares with. Its client never got a row that had the value.

**Fix.** What never changes has a checksum: a plan, its anchors, a trigger, the visibility rules. Each link between feeds is checked from both ends (`crates/query/src/live/audit.rs`).
A view actor does a little of that before each batch of changes, all of it at each audit, and a feed's part as the feed ends. Totals, and a gateway's lists of watchers, have checksums that
are checked at each use. Each index is kept twice, and every row asks both (`finder.rs`). A failure has the copy rebuilt and doubted, or ends the process.

At first the audit searched the indexes for each feed instead. That missed a flip in an inner node that had since been worked out again, gave up in a crowd, and had to be kept in step with every
change to the matcher. The columns that filters read could be written over in the same way, and are now checked before each change. And a large feed cost the audit no more of its credit than a
small one, so a guest could have one checked before every batch.

**Test.** `divergence::a_view_whose_live_query_has_been_corrupted_is_loaded_again`, `the_audit_of_a_quiet_world_comes_to_the_last_of_many_feeds`, `audit/tests.rs`,
`a_flip_that_has_hidden_a_column_is_not_written_over` and `large_feeds_do_not_make_the_audit_take_more_of_an_actors_time`. The generated tests of live queries audit after every batch, for false alarms.

**Cost.** None on the world's thread. In the `matching` example a change takes a view actor 0.62 µs instead of 0.53 among feeds on chunks, and 1.08 instead of 0.77 among feeds on ranges. A feed's
anchor is charged 256 bytes instead of 160, and its gate 2 KiB instead of 1. About a thousand feeds are checked each second while a world changes. A plan is hashed as it is made, loaded and dropped, at about 0.1 µs each time.

## What no node can catch

A request that flips between the socket and its first checksum is, bit for bit, one that the client could have sent. A checksum from the client would move the same gap to the client's memory.
An update that flips on its way out is the same case, the other way round. Both are among the README's limits.
