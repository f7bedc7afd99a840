# B1801. A follower of the module's log lost lines, and was not told

**Found by.** The outside test of the core.

**How it showed.** After 5,000 lines, 904 were missing and `since` was still 0.

**The cause.** A copy keeps 4,096 lines, and nothing said so.

**The fix.** The answer has `dropped`, which is set when all that the copy keeps lies after the position that was asked for. Raising `since` was rejected, since a staged publish relies on it and the last error is always kept.

**The test.** `a_follower_of_the_log_never_goes_back_and_is_told_of_a_gap`, in `cluster/inputs.rs`.

**What it cost.** None.
