# B2402. Worlds that sent to a sleeping hub kept it from ever waking

**Found by** the outside test of [B1001](B1001-sleepers-wake-together.md)'s fix, which caused it.

**How it showed.** On nodes of 300 MB, five zones of 40 MB each sent one message to a sleeping hub of 150 MB. The hub waited for memory for ever, and no node was ready.

**Cause.** A world with an outbox counted as in use, so it never made room, even for its own receiver.

**Fix.** Once the queue has been stuck for five seconds, a copy that only waits to deliver drops its state, and goes behind all others. Its outbox is in its log. The order of ids alone would have let the zones straight back in.

**Test.** The scenario `sender_makes_room_for_its_receiver`.

**Cost.** Such messages wait for tens of seconds.
