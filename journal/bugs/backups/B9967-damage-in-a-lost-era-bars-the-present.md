# B9967. Damage in a given-up era barred every later time

**Found by** the outside test of the fixes of restores. [B8314's fix](B8314-time-within-an-accepted-loss.md) caused it, and no release had it.

**How it showed.** After an accepted loss, the last log file of the earlier era was damaged. `sql --at`, a copy and `--replace` then failed for a time well inside the present era.

**Cause.** The check read the earlier era's end before it asked whether the time could be one that was given up.

**Fix.** It asks that first, of the present era alone. An earlier branch must still be read, since nothing says where a later one begins. If its end is damaged, it says nothing against the time.

**Test.** `damage_in_what_was_given_up_bars_no_later_time`, in `past/tests/stories/restores/unreadable.rs`.

**Cost.** None. It saves a read.
