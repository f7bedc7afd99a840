# B1802. The position of `logs` went back from node to node

**Found by.** The outside test of the core.

**How it showed.** A follower that asked three nodes in turn got lines twice.

**The cause.** A copy answered without catching up.

**The fix.** It catches up first, as for a query.

**The test.** `a_follower_of_the_log_never_goes_back_and_is_told_of_a_gap`, in `cluster/inputs.rs`.

**What it cost.** One exchange with the primary for each request, so a copy that is cut off gives no log.
