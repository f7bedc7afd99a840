# B1001b. A copy that waited for memory kept its whole log

**Found by** the outside check of memory and access, which read the fix for [B1001](B1001-sleepers-wake-together.md).

**How it showed.** A node had room for one of two worlds. The other was played on its peers, and its log here grew with each call, on disk and in memory.

**Cause.** A log is trimmed up to a snapshot, and a copy with no state takes none.

**Fix.** A copy that has stopped already stores its peers' proven snapshots without loading them. One that waits now does so too, and then waits for the newer snapshot. It loads nothing while such a transfer is under way.

**Tests.** `tenants::memory::a_copy_that_waits_for_memory_keeps_its_log_short_and_loses_nothing`, and the scenario `copy_waits_for_memory_in_a_busy_world`.

**Cost.** Those transfers, and a load may wait for the end of one. A snapshot is proven only by two copies that run, so this does not help while two of the three wait.
