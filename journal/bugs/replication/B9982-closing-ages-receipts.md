# B9982. A keyed call ran twice, because its world had been closed for a receipt's lifetime

**Found by** the outside test of the fix to [B8201](B8201-outage-ages-receipts.md). 2f4e801e had it too.

**How it showed.** A world was closed for maintenance, and refused a player's retries with 403. After `world open`, the next retry ran again.

**Cause.** A closed world's copies serve, so its idle primary counted the time as service.

**Fix.** While a world is closed, a sample counts only if the world has been used since the last one.

**What is left.** Administrators' and testers' calls still count, and so do timers. Such a world is serving, and its receipts must go in time, or a staging world would fill their room.
One cutoff holds for all callers, so it cannot stand still for some. `forbidden` is also a final answer, after which the shipped clients stop.

**Tests.** `closed_worlds::a_players_retry_is_answered_from_its_receipt_however_long_an_idle_world_was_closed`, and one beside `ReceiptAges`.

**Cost.** An idle closed world keeps its last receipts until it is used or opened.
