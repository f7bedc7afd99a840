# B1110. A local read of a sleeping world could panic its gateway

**Found by** seeds 930011156 and 930013122. It was not shown on real nodes.

**How it showed.** A node panicked with "no request waits for that", while a world waited for an absent voter.

**Cause.** A local read wakes a copy by a sync. If the world has no quorum, the read goes on without the answer (`follow_waking_copy`). It kept its ticket, so an answer that came after all met a request that was waiting for something else.

**Fix.** It takes a new ticket, as a repeated sync and a repeated read do. No other step leaves a sync unanswered.

**Test.** `a_local_read_that_has_stopped_waiting_for_its_sync_ignores_the_answer` in `node/tests/greetings.rs`.

**Cost.** None.
