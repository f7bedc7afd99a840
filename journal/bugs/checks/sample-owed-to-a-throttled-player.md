# The simulator owed a sample to a player who was over the limit on reads

**Found by** seed 2 of `made_up_calls_find_the_one_that_breaks_a_modules_invariant`, once sending modules by their hash had changed its course.

**How it showed.** "20s after the storm, player 1 has not seen position 7066".

**Cause.** The check was wrong. The player watched a query with `EVERY`, and as the storm ended was told to wait 52 s before reading again. The manual says that such a query's runs count towards that limit.

**Fix.** That player's samples are a last debt of their own, owed 20 s after the wait ends, and no later than 80 s after the storm whatever the node has said. The rest of their view, and every other debt, keeps its bound.
A first fix moved every debt's bound, and trusted any wait. Its second reader rejected it.

**Test.** That seed failed the same way until this change.
