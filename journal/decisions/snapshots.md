# Snapshots: patches by row, found without the old tree

A 20 GB world has cold rows written all over it, must stay under 18 GB of disk, and must start within a
minute. The bytes are in `docs/internals/formats.md`.

## Finding what changed

We weighed three ways, on paper:

- **Compare with the previous frozen view.** Simple, but holding a view from one snapshot to the next
  keeps a second copy of every leaf written in between.
- **Write the leaves that changed.** A leaf holds 40 of Lanternfall's rows, so scattered writes cost 40
  times their size. 200,000 of them touch over half the leaves of a 2 GB world.
- **Mark rows.** Each leaf has a spare bit for each row, and two generation numbers: when its marked rows
  were last written, and when its unmarked ones were. Branches keep the newest generation below them.

We built the third. It costs no byte a row, and nothing has to be cleared after a snapshot. If one fails,
the next still finds everything, at worst a leaf at a time.

Deleted rows leave nothing to mark, so a deletion marks a neighbour, and a patch lists what to *keep*
from the layer below instead of what to remove. 200,000 scattered writes to 200-byte rows make a patch of
18 MB, where the whole world takes 711 MB.

## Indexes are stored, not rebuilt

Rebuilding an index means sorting across all of a table's shards, a second phase with its own peak of
memory. Stored like rows, every shard loads alone and in order. The price is disk, and the risk of
keeping a corrupt index for ever; so each load and check compares the indexes with the rows by sums of
hashes.

## zstd at level 1

Lanternfall's sleepers, in blocks of 512 KiB, on one core of a busy machine. The comparison is in "Add
incremental snapshots: writing in steps, parallel loading, checks and transfer".

| Codec | Ratio | Compresses, MB/s | Decompresses |
|---|---|---|---|
| lz4 (`lz4_flex`) | 2.11 | 509 | 7,358 |
| zstd -1 | 2.29 | 448 | 6,369 |
| zstd 1 | 2.84 | 538 | 1,636 |
| zstd 3 | 2.80 | 351 | 1,604 |

Disk is the tight limit, and 20 GB at 1.6 GB/s is 13 seconds of one core. These rows are synthetic, with
six random bits to a byte, which favours a codec with an entropy coder.

## Bounding the disk

A shard is rewritten once its patches reach a fifth of its base. Under even writes all shards get there
together, and rewriting them in one snapshot would put the world on disk twice. So one snapshot rewrites
at most a sixth of the world, the most overdue shards first. Separately, live blocks are copied out of
the deadest packs until dead blocks are under a tenth.

## Measured

`crates/disk/examples/snapshots.rs`: real files and syncs, a 32-core machine with a load of 50 to 90 from
other work, reading from a warm page cache. Between snapshots come 200,000 scattered writes, and 600 more
after each step of 4 MB.

| Rows | 2 GB | 8 GB |
|---|---|---|
| Resident, indexes included | 2.21 GB | 8.88 GB |
| First snapshot | 711 MB in 9.6 s | 2,847 MB in 33 s |
| Peak memory during it | 1.22× | 1.22× |
| A snapshot of patches alone | 18 MB in 0.5 s | 23 MB in 0.9 s |
| One that also rewrites | up to 119 MB, mostly 1 to 2 s | not reached |
| Peak disk over 24 snapshots | 994 MB, 1.40× the first | not reached |
| Manifest | 122 to 150 kB | 500 kB |
| Check, on 10 threads | 0.7 s | 1.5 s |
| Load, on 10 threads | 0.92 s, and 0.07 s to assemble | 2.3 s, and 0.23 s |

At 1.40×, a world of 20 GB that compresses only two to one would peak at 14 GB, before its log. That is
arithmetic: we have not yet run 20 GB, nor loaded from a cold disk.

## What it does not do

- A snapshot in which nearly every row changed is a second copy until it is done. Only taking snapshots
  often enough prevents that. The same goes for the full snapshot that replaces a damaged one.
- Checking reads the whole snapshot, though writing it did not. A patch does not know the hashes of the
  rows that it replaces, so the sum cannot be carried forward from the last check.
- A shard is also rewritten after 64 patches, however small. A world that is touched everywhere but
  lightly therefore pays for about a 64th of itself each time.
- Sessions are written whole.
