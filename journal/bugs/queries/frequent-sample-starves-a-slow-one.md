# A player's frequent `EVERY` query kept their slow one stale for good

**Found by** seed 2 of the game `horde`, at 74d6b2d80.

**How it showed.** A player watched two queries, at 50 and 500 ms, and had spent the allowance for reading. The first was sent a sample every 3.4 s. The second was sent none in ten seconds, although it had fallen behind.

**Cause.** A run that no watcher could pay for was skipped until its next gap. The allowance returned at some moment between two of those, and the more frequent query nearly always asked first, and spent it.

**Fix.** Such a series is still due. All of them try again together every 50 ms, and the one that has waited longest goes first.

**Test.** `a_frequent_query_does_not_take_all_of_an_allowance_that_is_short`. Its two queries run 22 and 0 times without the fix, and 11 each with it.

**Left.** Series of different sizes run in different jobs, so between those the order is a race. That was not tested.
