# B2021. A joint restore that was run again lost messages, if a world had 256 settings

**Found by** the second outside test of the operator's tools.

**How it showed.** Of 10,001 messages, 769 ran.

**Cause.** The mark of the unfinished restore did not fit, and was left out in silence.

**Fix.** From revision 7 it does not count towards the limit.

**Test.** `restore_plans::a_world_with_all_the_settings_that_it_may_have_stays_part_of_a_restore_that_is_cut_short`.

**Cost.** A cluster at revision 6 refuses such a world.
