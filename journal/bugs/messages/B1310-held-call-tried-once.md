# B1310. A call that had waited in the outbox got one attempt

**Found by** the outside test of stores and services.

**How it showed.** A call was held for longer than its `retry_for`. One 503 then ended it.

**Cause.** The time ran from the transaction.

**Fix.** It runs from this primary's first attempt.

**Test.** The scenario `calls_leave_after_a_long_hold`.

**Cost.** First attempts are not logged, so a failover or a hold starts the time again.
