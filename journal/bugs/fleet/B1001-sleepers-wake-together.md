# B1001. A restart, a new disk or a call to each sleeping world loaded them all at once

**Found by** the outside test of stress.

**How it showed.** Nodes of 1,500 MB held sixteen sleeping worlds of 200 MB. A restart took one node to 3,328 MB, and a new disk took all three to 3,390 MB.

**Cause.** Nothing asked for memory before loading. Copies woke 20 ms apart whatever their size, and a new copy loaded its snapshot as soon as it had fetched it.

**Fix.** A copy reserves its rows' size before it reads a snapshot (`node/src/host/load_queue.rs`). If there is no room it waits, says so to clients, and goes on logging and voting. Copies that no one has used for two seconds then fall asleep early. Upkeep wakes no copy while memory is short.
A copy can fall asleep only once a second voter has run its last entries. So three nodes that each loaded different worlds would wait for each other for ever. All nodes therefore serve the lowest world id first, and an unused copy with a higher id drops its state and queues again.
The size is estimated from the manifest: each index's mean entry in its bases, times the table's rows. Adding up every layer could double it, and would then keep out a world that fits.

**What failed.**

- A check in `wake` was the first plan. It misses a new disk, whose copies were never asleep.
- Leaving it to the primary, by the room in its peers' pings, lets every primary spend the same room. It was not built.
- The first version filled the whole 75%. With the room that is kept for [the largest sleeper](B301-sleepers-escape-the-cap.md), that capped the worlds that were being played, and four of eight honest calls failed. Loading now leaves that margin. It gives that up after five seconds with no progress, so on a slow machine a cap can still come. The test's calls at first added no rows, and a second reader found that it would pass without the margin. It now plays a world throughout, and allows no cap in those five seconds. It failed without the margin, when it had five sleepers and only the repair. It now has six, and wakes them once before the repair too, so that a slow restart cannot use those seconds up.
- Its outside test then found [B2402](B2402-senders-keep-their-receiver-out.md) and [B2403](B2403-waking-takes-the-last-memory.md).
- The script still showed 1,542 MB in one start of three. Rows that had been dropped were counted as free at once, though a job frees them and the heap gives pages back only each second. They now count for two more seconds.

**Test.** `tenants::memory::sleeping_worlds_that_do_not_fit_together_take_turns_to_wake_and_to_be_repaired`, the scenario `sleeping_worlds_take_turns_in_memory`, and the unit tests of `load_queue`.

**Cost.** On a node whose awake worlds leave no room, a sleeping one answers `unavailable` until another sleeps. A world that fits only without the margin wakes five seconds late. At first a copy that waited [could not trim its log](B1001b-waiting-copy-keeps-its-log.md).
