# B1111. A message to a match that had expired got `Unknown`, with no loss to explain it

**Found by** seed 930008116 of 38b04800, once in 20,000. It was not tried on real nodes.

**How it showed.** 59 of 60 crates were left. The last had never arrived, and its sender was told `Unknown`, since the directory had no [final receipts](KN-8-unknown-after-a-deletion.md) for the match.

**Cause.** A copy gives final receipts only if a majority has borne out its inboxes, and it learnt that only from a round that it had run itself. A build of that commit with a print showed two copies of the ended match start from a snapshot of its last state, with 36 messages taken and no round left to replay. Nothing runs after an end, so no round could come. One of them then finished the deletion with no receipts.

Reading for the same mistake found a second way. A copy asked its node's directory whether final receipts are kept. After a restart that is empty, and says revision 1, so the copy finished the deletion without them.

**Fix.** A proven snapshot counts as borne out, as it already did for the directory's own tables. And a copy waits, for the 30 s that it has to replay, while its own world's revision says that its node's directory is behind, or it has yet to learn that revision.

**Other ways,** not built. Taking the snapshot's whole outbox and inboxes for agreed would also stop the first round after a start, which the receipts to senders wait for. Making a copy with unagreed inboxes wait would hold up every forced deletion of a busy world that its caller has given up on.

**What is left.** A copy that starts from an unproven snapshot of the very last state still has no receipts to give. That takes a copy with no other snapshot, and then a restart between the end and the deletion. It is a part of KN-8.

**Test.** The scenarios `ended_receiver_restarts_from_its_last_state` and `ended_receiver_is_replayed_before_the_directory`. Without their fixes they failed 8 seeds of 8, and 2 of 4. The first fix alone, applied to 38b04800, makes the original seed pass.

**Cost.** Before revision 7, a deletion that meets a restart now waits for the replay too (reasoned).
