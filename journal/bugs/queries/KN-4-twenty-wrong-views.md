# KN-4. One run gave twenty wrong views

**Open.** They have still not been reproduced. [The earlier attempts](../../runs/promise-check-at-20722a13.md#the-twenty-wrong-views) found timers that fired early, which would explain them, and which are mended.

The generated tests of live queries now also make rankings that test the columns which they sort by. That found [B509](B509-ranking-under-a-rule.md). The launch night itself was not run again.
