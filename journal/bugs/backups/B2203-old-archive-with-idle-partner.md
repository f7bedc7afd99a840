# B2203. Worlds in an archive of 495c5681 could not be restored together to a time, if one was idle

**Found by** the outside check of the fixes to restores.

**How it showed.** The error advised a position, which `--with` refuses.

**Cause.** The fix of B607 needs heartbeats, and such an archive has none.

**Fix.** Nothing in it can tell an idle world from a missing log, so the operator must: `--assume-idle`, which the error names.

**Test.** `restore_plans::worlds_that_are_restored_together_do_not_settle_for_an_archive_that_ends_too_soon`.

**Cost.** None.
