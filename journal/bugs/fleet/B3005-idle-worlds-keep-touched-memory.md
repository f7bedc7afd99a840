# B3005. A world was capped for memory that idle worlds could have given back

**Found by** the outside test of disks and memory, in the fix for [KN-33](KN-33-memory-beyond-the-caps.md).

**How it showed.** Seven worlds each had one call that used 60 MiB. An eighth was capped at 807 MiB, where it had room for 1,060.

**Cause.** An executor freed that memory only after it had run an entry.

**Fix.** It does so at the end of any turn, and a node that is short gives one to each world that has some. The outside script's world now reaches 1,060 MiB.

**Test.** `tenants::memory::a_full_node_takes_back_the_memory_that_calls_have_used` now leaves its world idle. It still passes if the node gives no turns, and also if memory is freed only after an entry, so no test in the project fails without this fix. Only the outside script showed that it is in time.

**Cost.** None.
