# STALL-3. A primary that had been slow did not gather its players for over 20 s

**Found by** [a long sweep of seeds](../../runs/two-hundred-thousand-seeds.md), in seven of them.

**How it showed.** Twenty seconds after the last fault, a small world's players were still spread over its voters, though its primary was batching. No call failed.

**Cause.** A primary gathers no one for 128 time-outs after it has been slow, and backs off as far if no one comes. That is 20.5 s with the usual time-out, and longer with others.
A scenario with one slow moment gave the same message in six seeds of eight. The seven seeds themselves cannot be run again, so that it was their cause too is inferred.

**Fix.** The pause is at most ten seconds.

**Test.** The scenario `gatherer_is_slow_for_a_moment`.

**Cost.** A primary that is slow whenever it has all the players tries again twice as often.
