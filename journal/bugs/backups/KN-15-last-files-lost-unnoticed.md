# KN-15. A drill could not notice that the archive's last files were lost

**Found by** the project's own list of limits.

**How it showed.** A drill passed, with an earlier state.

**Cause.** Nothing but the log said where the log ended.

**Fix.** A restore to `latest` fails if a heartbeat says that the archive reached further.

**Not done, or failed.** Files of the last interval, and those of a deleted world, are in no heartbeat. Damage inside older files is still found only by drills.

**Test.** `restore_plans::a_drill_notices_that_the_last_files_have_gone`.

**Cost.** A copy of a live archive should take `.heartbeats/` first.
