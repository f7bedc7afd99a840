# The store: our own B+tree, because of memory

A world must hold 20 GB with at most 24 bytes of overhead a row, and hand a frozen view to another
thread at no cost. The research said to start with `imbl::OrdMap` and to write a tree only if memory or
cache misses disappointed. We expected a pointer and an allocation for each row to break the limit, so
we wrote the tree first and then measured whether that was justified.

## Against two library maps

`crates/store/examples/measure.rs`, with mimalloc, on a 32-core Xeon that was busy with other builds;
times moved by a third and more between runs, and the byte counts hardly at all. Keys are 8 bytes and
are looked up uniformly. The library maps get an integer key and do nothing else, while the store also
checks the row, keeps the hash and records the change. Overhead is resident memory less the rows.

| Rows | Map | Overhead, bytes | Insert, ns | Get | Update | Update, with a new view every 150 |
|---|---|---|---|---|---|---|
| 100,000 of 16 bytes, rising | store | 5 | 249 | 80 | 229 | 531 |
| | imbl | 68 | 473 | 181 | 296 | 943 |
| | std | 47 | 361 | 182 | 182 | |
| 10 million of 32, rising | store | 10 | 332 | 621 | 854 | 4,601 |
| | imbl | 95 | 502 | 1,139 | 1,552 | 4,430 |
| | std | 55 | 343 | 695 | 1,145 | |
| 10 million of 32, random | store | 9 | 1,214 | 697 | 855 | 4,447 |
| | imbl | 75 | 1,124 | 1,058 | 1,944 | 5,202 |
| | std | 44 | 793 | 693 | 1,093 | |
| 5 million of 200, rising | store | 6 | 827 | 549 | 793 | 6,537 |
| | imbl | 87 | 969 | 1,083 | 1,783 | 4,094 |
| | std | 80 | 908 | 636 | 1,158 | |
| 5 million of 200, random | store | **31** | 1,916 | 622 | 944 | 5,645 |
| | imbl | 68 | 1,522 | 906 | 1,537 | 4,170 |
| | std | 69 | 1,242 | 652 | 1,117 | |

Memory settles it: `imbl` is three to four times over the limit. Gets and updates are mostly about
twice as fast as its own. Random inserts are slower, since they move bytes within a leaf.

**A view is free to take and dear to hold.** While one is held, the first write to a leaf copies it and
the branches above it. With a fresh view every 150 writes that is 0.3 µs a write on a small table and
4 to 6 µs on cold rows of a large one, where `imbl` does as well or better. So views suit snapshots,
audits and long queries, and should not be taken after every batch. Branches of 16 children instead of
32 made no difference that stood out from the noise.

## How a leaf got small

A fixed page is about 70% full after random inserts, which for 200-byte rows would waste some 85 bytes
each. So a leaf is only as large as its contents, rounded up to one of the allocator's sizes, and is
reallocated as it grows. A row costs three bytes: an offset, and a one-byte hash of its key that lets a
lookup touch one row instead of the five or six of a binary search. A key of leading numeric columns is
read from the row itself.

**Our wrong guess.** We sized leaves to fill mimalloc's size classes exactly, expected a few bytes a
row for rising 200-byte rows, and measured 75. Allocating plain byte vectors of the same sizes showed
no such waste. The difference was alignment: Rust asks for 8, and mimalloc 3 then adds 7 bytes to most
requests, so every perfect fit landed in the next class up. Leaving one word unused took 75 to 6
("Measure the store beside imbl and std, and keep leaves inside mimalloc's size classes").

**Random inserts.** They left an overhead of 9 bytes for 32-byte rows, 13 for 64, 23 for 128 and 31 for 200. Size
classes are up to a quarter apart, so the average leaf had about 9% to spare, and two of the classes lose another 7%
inside mimalloc's pages. Leaves of 4 KiB instead of 8 gave 32. Now, before a leaf grows to take a large row, it passes
one along to a leaf nearby that has room ("Pass large rows to a neighbour before a leaf grows").

| How far it looks | Not at all | 1 leaf | **2** | 3 |
|---|---|---|---|---|
| Overhead, rows of 200 bytes | 31 | 20.2 | **18.1** | 17.1 |
| Of 128 | 23 | 16.0 | **14.6** | |
| Of 256 | | 32.0 | **29.2** | |
| Of 400 | | 44.7 | **41.9** | |

We had hoped that it would be free, since it saves reallocations. It is not: side by side, a random insert of 200 bytes
went from 2.4, 2.4 and 2.8 µs to 2.9, 3.1 and 3.6. The limit on memory is a requirement, and such inserts are rare in play.
Rows under 112 bytes are left alone, since they are within the limit (21.8 at 104) and are what busy indexes hold.
**Rows of 256 bytes and more still miss it**, by a waste that is about a tenth of their size, until a snapshot is
loaded and packs every leaf full.

## Smaller things

- A branch keeps the first eight bytes of each separator in an array and counts those below the key.
  Counting by cache lines first, and then within one, was no faster when we first tried it (76 and 87 ns a get,
  against 72 and 104). It came back, over an array of fixed length, [with other savings](prefetching.md).
- An update writes the row first and checks unique indexes afterwards, taking the write back if it must.
  That saves a second descent for every update that succeeds.
- The audit makes no lookups. Rows add up the hashes of the index entries that they call for, each index
  adds up those that it has, and the sums must agree. Snapshots are checked by the same code.
- Adding an index at a publish sorts the whole table on the world's thread. That will stall a large world.
