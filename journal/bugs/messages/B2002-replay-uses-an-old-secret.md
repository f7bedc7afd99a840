# B2002. After a restart, a waiting call left with a replaced secret

**Found by** the outside test of the operator's tools.

**How it showed.** The shop answered 401 to the revoked key, and that ended the call.

**Cause.** As in [B2001](B2001-replay-calls-again.md), the call was made from a state that was being replayed.

**Fix.** The same.

**Test.** It shares the scenario `settled_calls_are_replayed`, which requires that a replay makes no call at all.

**Cost.** None.
