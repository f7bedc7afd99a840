# B3005. A world was capped for memory that idle worlds could have given back

**Found by** the outside test of disks and memory, in the fix for [KN-33](KN-33-memory-beyond-the-caps.md).

**How it showed.** Seven worlds each had one call that used 60 MiB. An eighth was capped at 807 MiB, where it had room for 1,060.

**Cause.** An executor freed that memory only after it had run an entry.

**Fix.** It does so at the end of any turn, and a node that is short gives one to each world that has some. The outside script's world now reaches 1,060 MiB.

**Test.** `a_turn_with_no_entry_frees_the_memory_…` in `node/tests/executor.rs` was seen to fail if memory is freed only after an entry.
`tenants::memory::a_full_node_takes_back_the_memory_that_calls_have_used` leaves its world idle, but passes either way. No test fails if the node gives no turns: only the outside script showed that they come in time.

**Cost.** None.
