# B2201. `changes --sql`, begun again after an accepted loss, kept the lost rows

**Found by** the outside check of the fixes to restores.

**How it showed.** The table gave 6 notes, and the world had 2. The fix of B410 had stopped at refusing the old cursor.

**Cause.** The opening reset was at a snapshot from before the loss, and so sorted before the lost rows.

**Fix.** The feed also resets where a new era begins, which is beyond them all.

**Test.** `trading::a_feed_resets_where_a_loss_was_accepted`, in `crates/past`.

**Cost.** None.
