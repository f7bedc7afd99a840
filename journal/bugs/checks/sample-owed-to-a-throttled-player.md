# The simulator owed a sample to a player who was over the limit on reads

**Found by** seed 2 of `made_up_calls_find_the_one_that_breaks_a_modules_invariant`, once sending modules by their hash had changed its course.

**How it showed.** "20s after the storm, player 1 has not seen position 7066".

**Cause.** The check was wrong. The player watched a query with `EVERY`, and as the storm ended was told to wait 52 s before reading again. The manual says that such a query's runs count towards that limit.

**Fix.** If a player with samples is found behind, the 20 s count from when they were told that they may read again. The sample is still owed then, and in that seed came at once.
A first fix ended the extension as the sample came, which left no time for the checks that follow it.

**Test.** That seed failed the same way until this change.
