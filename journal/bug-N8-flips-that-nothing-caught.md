# N8. Some flipped bits were caught by nothing

**Partly fixed.**

**How it showed.** By reading. Also, once among 21,000 blind flips, a primary archived an entry that the other copies did not have.

**Cause.** Seals cover entries and hashes cover rows. Neither covers Raft's counts, a live query's own state, or a request that has yet to be admitted.
A flip in what a replica is taken to have acknowledged commits an entry on one disk alone. That would explain the sighting, as would the
[pointer](bug-U1-flipped-entry-outvotes.md) that was fixed before.

**Fix.** A copy keeps a second count of what its peers have said (`crates/replication/src/counts.rs`). Before it acts on Raft's state, the commit index must be
one that another copy has acknowledged or named, a primary must have had another's vote in its epoch, and the epoch and vote must follow from those
that it last wrote. If not, the process exits. The second count is cruder than the first: it takes any other copy's word, a learner's too.

**Test.** The last five of `crates/replication/tests/scenarios/flips.rs`. The very last is of a false alarm: a lone forced primary committed by its own
word, and gave way before that was counted.

**Cost.** A few comparisons for each message.

**Still open.** A live query's plan and indexes have no checksum. They are trees of pointers, so the audit would have to build each feed again and
compare what the two do. `tests/known-bugs/small-print/n8_flip_in_a_live_query.py` shows it, and is expected to fail.

A request that flips between the socket and its first checksum is, bit for bit, one that the client could have sent, so no node can catch that. A
checksum from the client would move the same gap to the client's memory.
