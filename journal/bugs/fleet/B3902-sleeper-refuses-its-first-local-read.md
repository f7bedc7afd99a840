# B3902. A sleeping copy still refused the local read that woke it, while its world waited

**Found by** the outside check of the core at b27bd50b.

**How it showed.** One voter died and another rebooted. The first local read of each of five sleeping worlds at the third got 503, and the second got 200.

**Cause.** The read wakes the copy by a sync, and a request that began to wait for a sync on a copy that is cut off was given up at once. The fix of [B308](B308-sleeper-refuses-local-reads.md) spared only requests that were waiting already, and its test retried.

**Fix.** A request that the copy would serve but for its sleep is not given up.

**What was not done.** Sparing every local read would also have spared one that syncs because its query is bad. That would wait five seconds for its refusal.

**Test.** `a_local_read_waits_for_a_copy_that_it_wakes_although_the_world_waits` in `node/tests/greetings.rs`, which failed without the fix. The finder's script now gets 200 five times of five.

**Cost.** None, by reasoning.
