# B2201. `changes --sql`, begun again after an accepted loss, kept the lost rows

**Found by** the outside check of the fixes to restores.

**How it showed.** The table gave 6 notes, and the world had 2. The fix of B410 had stopped at refusing the old cursor.

**Cause.** The opening reset was at a snapshot from before the loss, and so sorted before the lost rows.

**Fix.** The feed also resets where a new era begins, which is beyond them all.

**Test.** `lives::after_an_accepted_loss_the_archive_has_the_new_history_and_keeps_the_old_one_apart` checks the reset. The script `feed_keeps_lost_rows.py` shows the bug.

**Cost.** None.
