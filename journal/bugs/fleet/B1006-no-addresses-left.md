# B1006. A node ran out of addresses at 16,129 worlds that were awake

**Found by** the outside stress test. Further matches were created, stopped with `mmap failed`, and gave 504.

**Cause.** A world reserves 8 GiB of addresses, and placement counted only memory.

**Fix.** A node with over 15,000 copies awake tells the directory that its memory is all taken. New worlds then go elsewhere, or are refused as `too_large`. Smaller reservations were not tried, since they put bounds checks into every module.

That left waking uncounted, so a node that had gathered more sleeping worlds ran out as before if all woke together. The queue for memory now counts copies too, and their 2 MiB each, and they take turns.
The bound follows `ulimit -v`, so twenty worlds can show all this under a real limit. At first it also [kept out copies that had been running](B3002-running-copies-stay-unloaded.md).

**Tests.** `tenants::memory::more_worlds_than_a_node_has_addresses_for_take_turns_to_wake`, and the unit tests of `load_queue`. `a_node_that_is_full_of_small_worlds_is_given_no_more` covers the directory's part. In the outside script 15,027 matches were made, and the rest were refused.

**Cost.** A world that would be the 15,001st awake answers `unavailable` until another sleeps.
