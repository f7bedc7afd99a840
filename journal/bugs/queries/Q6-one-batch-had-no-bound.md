# Q6. One batch of changes had no bound on its time or its memory

**How it showed.** One guest's view and a call that moved 3,000 rows stopped a world for 20 s. With 64 connections of simple ranges, the same call killed a node.
The bounds on a view's plans have since refused the first, so it was run again spread over 32 connections.

**The cause.** Work was counted as it was done, but acted on only after the batch. Work that led to an update was not counted at all, and each update took 24 bytes until the batch ended.

**The fix.** Every charge looks at its ration (`live/rations.rs`), and updates have one too. A feed that is given up on is taken out of the indexes before the next change, and what had been
found for it is dropped (`live/batch.rs`). It stays so until it is closed. All the feeds of whoever is blamed go at once, so each cannot use up a ration in turn. A batch that still runs out again and again
blames whole addresses, and in the end everyone, so it does at most 49 rations of work.

**The test.** `one_batch_does_not_fill_memory_with_updates` in `tenants/watching.rs`, and `costly_queries_are_given_up_on_within_the_batch_whatever_comes_of_them` in `blame.rs`.

**What it cost.** Two additions and a comparison for each update. A batch of over 16 million updates closes its costliest watchers, even if it is under 512 MiB. A join that is interrupted begins again.

**Later.** `one_batch_does_not_fill_memory_with_updates` failed now and then, at about 520 MB. The ration was exactly a power of two, so the update that passed it doubled the list that holds them. It is now 16,000,000.
That it failed only now and then was the test's doing: its watchers are mostly closed for lag in the middle of the batch, and it measured then. It now waits for the batch's end. The allocator keeps what is freed, so each doubling
added to the peak, which still grew by 350 to 440 MB. A long list now gets room for a whole ration at once, which makes that 160 to 280.
A second reading found the test at least as strict: its load and limit are the same, and it reads a high-water mark later. The large room is 128 MiB, which guests could already fill, and the list is shrunk when the batch ends.

**The original case, run again.** Its `rows` view is now refused as too costly to plan, so it was built up to the 288 queries that are let in. An honest call then waited 0.6 s at most.
