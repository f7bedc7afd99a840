# KN-33. Declared memory, heavy calls, imports and joint restores were beyond the caps

**Open.** Only the part about heavy calls is.

**Found by** the list of faults that the journal and the manual admitted. No crash was recorded. It has four parts.

**Declared memory.** It guided placement and capped no world, since a module may never touch it. But what a call has touched stays resident, so rows could take three quarters of a node and modules as much again.

An instance now notes how far its calls have written, and that counts towards the node's fullness. Once the worlds have fifteen sixteenths of their room, which is before any cap, such instances are dropped after each turn.
The next call makes a new one, as after a restart, so no outcome or charge changes. Counting all that is declared was not built: it would cap games that declare much and use little. At first [idle worlds kept theirs](B3005-idle-worlds-keep-touched-memory.md).

**Heavy calls.** Nothing was changed. The peak of 2.8 times the rows was for 0.5 GB, so it was 1.4 GB. The sizing table allows 1.3 times the rows and 800 MB for the node, which is 1.45. But one size cannot tell a fixed overhead from a multiple of the rows, and no other was measured. `./x bench heavy-calls --gb 2` would tell.

**Imports.** Nothing was changed. One that does not fit [is refused](../backups/N45-imports-at-once.md), a node writes one at a time, [waiting parts have a quarter of its memory](../backups/N66-killed-imports-pile-up.md), and `--piecemeal` has no bound.

**Worlds that are restored together** no longer have to fit at once, since [B401](../backups/B401-first-message-lost.md). The command holds 1 GiB and `--jobs` worlds.

**Test.** `tenants::memory::a_full_node_takes_back_the_memory_that_calls_have_used`, which reads the process's resident size. It ran under no limit of the kernel's.

**Cost.** A comparison for each call. On a nearly full node, a call that uses over 1 MiB of declared memory pays for its pages again.
