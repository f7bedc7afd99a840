# B2001. A restarted world made settled HTTP calls again

**Found by** the outside test of the operator's tools.

**How it showed.** After each restart of all voters, a shop got charges that had had their outcomes, even with the outbox held.

**Cause.** A new primary delivered from the executor's state while that was still being replayed. The fixes to [B402](B402-accepted-sender-refused.md) and [B404](B404-delete-during-a-replay.md) had missed this third place.

**Fix.** The courier does nothing until the state has run all that earlier primaries logged.

**Test.** The scenario `settled_calls_are_replayed`.

**Cost.** None.
