# B9965. A restore takes up the time of an unrelated world that had the name

**Fixed.** **Found by** the outside check of checked restores.

**How it showed.** Clocks had been an hour ahead, and that world was deleted. Its namesake had the right time until `restore --replace`, which put it an hour ahead, so that an alarm rang early.

**Cause.** The first fix of [B9705](B9705-restore-takes-the-time-back.md) went by name, as the floors of positions do. But a position that is too high costs nothing, and a time does.

**Fix.** Only the lives of the world's own line count.

**Test.** `restore_checks::a_restore_does_not_take_up_the_time_of_another_world_that_had_the_name`.
