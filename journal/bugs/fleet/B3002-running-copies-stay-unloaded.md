# B3002. After a restart, copies that had been running were never loaded

**Found by** the outside test of disks and memory, in the fix for [B1006](B1006-no-addresses-left.md).

**How it showed.** Nodes with 128 GiB of addresses ran eleven worlds. After a rolling restart each loaded eight, and none was ready again.

**Cause.** Placement hears late that a node is full, so some addresses are kept spare. The queue for memory let no copy have those.

**Fix.** A copy that has not slept gets them after five seconds, as it gets the last of the memory. The outside script now passes.

**Test.** `load_queue::tests::the_spare_addresses_go_only_to_copies_that_were_running`. It fails without the fix.

**Cost.** None.
