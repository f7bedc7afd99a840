# T2. The fault test missed a hang of 60 s

**How it showed.** A restore that a node had forgotten (P1) waited out its whole time-out of 60 s, long after the last fault was mended. The run passed.

**The cause.** A client began its 30 s when it first saw that the run was stopping. One that was blocked in a request saw that only when the request
ended. And the checker asked only whether the awaited thing came, not when.

**The fix.** The nemesis notes when it last mended the cluster, and every player and operator counts from that moment. The checker fails any wait of over 30 s,
even if it ended well. A request that hangs in the middle of a run and ends before the last mending is still not timed, since new faults keep coming.

**The tests.** `a_client_that_was_stuck_counts_its_wait_from_the_mending` in `chaos/src/clients/mod.rs`, and
`an_answer_that_comes_a_minute_after_the_mending_is_caught` in `chaos/src/check/tests`.

**What it cost.** Nothing in the product. The test is stricter: the time that the copies take to catch up now counts against the clients' 30 s too.
