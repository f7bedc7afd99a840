# B1401. Reading `tables()` while holding it froze a Rust game

**Found by** the outside review of the design.

**How it showed.** A drawing thread and every call stopped within 14 frames.

**Cause.** An update waited for the first guard, and the second guard for the update.

**Fix.** A thread that holds a guard never waits for another. Other threads wait behind an update for at most 100 ms, since the holder may be waiting for them.

**Other ways.** If no reader waited, threads whose guards overlap could keep updates out for good. Handing out copies would need new bindings, and a copy of the indexes for each frame.

The limit of 100 ms brought [B2302](B2302-starved-update.md).

**Test.** `the_tables_can_be_read_again_while_an_update_waits_for_them` in the conformance suite.

**Cost.** The client depends on `parking_lot`, and the guard is a `TablesGuard`.
