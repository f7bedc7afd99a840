# B2403. Visitors who tried again took all three nodes a little past their memory

**Found by** the outside test of [B1001](B1001-sleepers-wake-together.md)'s fix.

**How it showed.** Seven sleeping worlds of 200 MB were loaded on nodes of 1,500 MB, which reached 1,627 MB.

**Cause.** After five seconds any copy could load into 90% of the memory. That was meant for worlds that were awake together before a restart, which may rightly be a little over their 75%. Rows take more than their weight, so it is too much for the rest.

**Fix.** A copy that slept, or gave up its state, never goes past 75%.

**Test.** `a_copy_that_wakes_never_takes_the_last_of_the_memory`.
