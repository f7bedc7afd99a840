# KN-33. Declared memory, heavy calls, imports and joint restores were beyond the caps

**Open.** Only the part about heavy calls is.

**Found by** the list of faults that the journal and the manual admitted. No crash was recorded. It has four parts.

**Declared memory.** It guided placement and capped no world, since a module may never touch it. But what a call has touched stays resident, so rows could take three quarters of a node and modules as much again.

An instance now notes how far its calls have written, and that counts towards the node's fullness. Once the worlds have fifteen sixteenths of their room, which is before any cap, such instances are dropped after each turn.
The next call makes a new one, as after a restart, so no outcome or charge changes. Counting all that is declared was not built: it would cap games that declare much and use little. At first [idle worlds kept theirs](B3005-idle-worlds-keep-touched-memory.md).

**Heavy calls.** Nothing was changed. `heavy-calls` was run once at each of two sizes, on 38b04800, with `--memory-mb` a little above what the cap needs for those rows.
The machine was busy and the disks were in memory. It had 300 players, since 2,500 could not get in.

| Rows | `--memory-mb` | Over the rows, in play | At the peak | The peak, in MiB |
|---|---|---|---|---|
| 1 GB | 1,650 | 1.65 | 1.84 | 1,755 |
| 2 GB | 3,200; with 2,900 the cap refused the rows | 1.55 | 1.69 | 3,223 |

So a node can pass its memory while its world is under the cap. But the excess shrinks as the world grows, and the 2.8 that was once seen at 0.5 GB was mostly a fixed cost. [An earlier run](../../runs/other-games-at-426de64a.md) at 2 GB, with every player, had 1.75.
The cap leaves a quarter of the memory, which must hold both the rows' overhead and the node's own 800 MB. On a node of a few gigabytes it cannot. `tests/known-bugs/full-size/kn33_memory_beyond_the_cap.py` shows that.

Taking 800 MB off before the cap would cover these runs, and was not built. A node of 1 GB would then have room for about 170 MB of rows in place of 770, so an upgrade would cap quiet worlds that fit today.
A cap by the resident size would spare those, but the allocator keeps freed memory for five minutes, and the peak comes in a recovery, which no cap on growth prevents.

**Imports.** Nothing was changed. One that does not fit [is refused](../backups/N45-imports-at-once.md), a node writes one at a time, [waiting parts have a quarter of its memory](../backups/N66-killed-imports-pile-up.md), and `--piecemeal` has no bound.

**Worlds that are restored together** no longer have to fit at once, since [B401](../backups/B401-first-message-lost.md). The command holds 1 GiB and `--jobs` worlds.

**Test.** `tenants::memory::a_full_node_takes_back_the_memory_that_calls_have_used`, which reads the process's resident size. It ran under no limit of the kernel's.

**Cost.** A comparison for each call. On a nearly full node, a call that uses over 1 MiB of declared memory pays for its pages again.
