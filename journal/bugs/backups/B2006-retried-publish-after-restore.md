# B2006. After a restore, the retry of a failed publish got 200

**Found by** the second outside test of the operator's tools.

**How it showed.** So did the retry of one that the restore had dropped. The old module ran on.

**Cause.** Its receipt says only where it began, and the end of the latest upgrade was not carried.

**Fix.** That end goes along as a receipt, as those of earlier upgrades did, and a retry is answered from any such receipt.

**Test.** `restore_plans::the_retry_of_a_publish_that_a_restore_has_dropped_is_not_told_that_it_is_live`.

**Cost.** None.
