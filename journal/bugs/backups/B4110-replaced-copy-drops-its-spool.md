# B4110. A copy that was replaced while its node was down dropped its spool

**Found by** the outside check of the operator's tools at b27bd50b.

**How it showed.** The archive was away, and the voters had spools. Each node in turn was down for longer than the grace period. The archive then had a lasting gap.

**Cause.** As in [B3702](B3702-drained-node-drops-its-backlog.md), whose fix did not reach it: the copy still had its vote when its process ended, so it had logged no debt. The next process heard of its removal before it had looked at its spool.

**Fix.** A copy that takes up archiving is in debt until its first thorough look, which sends any spool. Until then it also comes to owe up to its proven snapshots, which it may find only after it has lost its vote.

**What that left.** A copy that believed that it voted, and was behind the primary's log, took a snapshot. It lost the unsent entries that were only in its log.

**The second fix.** [Unsent log belongs to the node](../../decisions/unsent-log-belongs-to-the-node.md), so the log starts again from a snapshot only once those entries are in the spool.

**Tests.** The scenarios `voters_with_spools_are_replaced_in_turn` and `voter_skips_to_a_snapshot_in_an_outage`. The second was seen to fail with the planted bug `snapshot-drops-unsent-log`.
The planted bug `forget-a-spool` has gone, since the node now sends a spool that its copy forgets.

**Cost,** by reasoning. A copy that loses its vote before its first look now makes that look.
