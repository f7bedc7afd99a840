# B3208. A restore to an earlier time brought back a quota that the owner had since lifted

**Found by** the outside check of the second fixes to restores.

**How it showed.** The name had the old quota again, and nothing said so.

**Cause.** Since [B2803](B2803-restore-lifts-quotas.md), a world with no quota by name gets the one in its state, which does not say where that came from.

**Fix.** It is not carried if the log goes on to lift it.

**Test.** `restore_sequels::a_quota_that_has_been_lifted_does_not_come_back_with_an_earlier_time`.

**Cost.** The rest of such a world's log is read.
