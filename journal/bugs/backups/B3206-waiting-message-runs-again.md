# B3206. A message that was waiting at a restore's point ran again in another world

**Found by** the outside check of the second fixes to restores.

**How it showed.** A hub was restored to its payment into a match, which had ended since. A new match had the key, and got the coin too.

**Cause.** A message that the state still had did not count as undone, though it had yet to be bound to its receiver.

**Fix.** It counts, so the restore takes `--accept-loss`.

**Test.** `lone_restores::a_message_that_had_yet_to_leave_at_the_point_counts_as_undone`.

**Cost.** So it does if the same receiver is still there, and would have known the repeat.
