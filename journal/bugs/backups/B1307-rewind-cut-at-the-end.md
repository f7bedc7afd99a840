# B1307. A rewind that was cut short as the new world opened could not be finished

**Found by** the outside test of stores and rewinds.

**How it showed.** Run again, it advised deleting the rewound world, and left its spare for good.

**Cause.** It refused any live world, and removed its file before its spare.

**Fix.** A world that is paused in the saved state counts as made, and the file goes last.

**Test.** `restored_settings::a_rewind_that_is_cut_short_once_the_world_has_opened_finishes`. An older test expected the refusal, and now plays in the world first.

**Cost.** None.
