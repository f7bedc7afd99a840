# B4110. A copy that was replaced while its node was down dropped its spool

**Found by** the outside check of the operator's tools at b27bd50b.

**How it showed.** The archive was away, and the voters had spools. Each node in turn was down for longer than the grace period. The archive then had a lasting gap.

**Cause.** As in [B3702](B3702-drained-node-drops-its-backlog.md), whose fix did not reach it: the copy still had its vote when its process ended, so it had logged no debt. The next process heard of its removal before it had looked at its spool.

**Fix.** A copy that takes up archiving is in debt until its first thorough look, which sends any spool. Until then it also comes to owe up to its proven snapshots, which it may find only after it has lost its vote.

**What is left.** A copy that believes that it votes, and is behind the primary's log, must take a snapshot. It keeps its spool, but loses the unsent entries that were only in its log. So there is still a gap if that befalls every copy that had them, in one outage.
To spool those entries before the log is replaced would close that. It was not tried, since the replacement would have to wait for a job.

**Test.** The scenario `voters_with_spools_are_replaced_in_turn`, for the planted bug `forget-a-spool`. The finder's script passes.

**Cost,** by reasoning. A copy that loses its vote before its first look now makes that look.
