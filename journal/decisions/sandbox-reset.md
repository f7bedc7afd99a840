# Putting a module's memory back after every call

## The problem

A copy restored from a snapshot has a new instance of the module, and one that kept running has an old
one. If anything in memory outlives a call (a static, a cache, the counter behind `HashMap`'s keys),
the two can disagree. So every call must start from the same memory. A busy world has 33 µs for each
action, and a Rust module has about 1 MiB of memory, of which a call writes very little.

## Three ways

All three were built ("Try other ways to reset and to meter, behind a switch"; the losers went in
"Keep dirty cards and fuel in a global").

- **Fresh instance:** throw the instance away. This was wasmtime's on-demand allocator; its pooling
  allocator was not tried.
- **Whole copy:** copy the image over all of memory.
- **Dirty cards:** the rewriting pass follows each store with a mark on its 512-byte card, and only
  marked cards are copied back.

Whole calls, with their reads, writes and rollback, in µs. Best of 15 rounds, on a 32-core Xeon virtual
machine that was busy with other builds; one repeat of the last column came out nearly twice as slow.
The cards' marks were left switched on in the other two columns.

| | Fresh instance | Whole copy | Dirty cards |
|---|---|---|---|
| A reducer that does nothing (no rollback) | 29.9 | 21.3 | **0.31** |
| Bank `transfer` | 30.6 | 31.8 | **1.3** |
| Lanternfall `move_to`, 5,000 players | 35.8 | 32.4 | **1.9** |
| Lanternfall `gather` | 37.0 | 34.0 | **2.8** |
| Lanternfall `craft` | 39.2 | 35.8 | **3.9** |
| Memory held by each of 400 idle instances | 0 | 901 KiB | 25 KiB |
| Instances made, called and dropped a second, on 1 thread | 17,000 | 31,000 | 120,000 to 370,000 |
| The same on 32 threads | 21,000 | 201,000 | 750,000 |

An idle instance also holds 16 KiB of page tables. Either of the simple ways would spend an action's
whole allowance on the reset. Fresh instances also gain almost nothing from 32 threads, presumably
because they all map and unmap memory in one address space; a node with many worlds would feel that.

The marks are not free: they add up to 10% to most computing, and 25% to a sort (see
[metering.md](metering.md)). A call would have to compute for over 100 µs before that cost as much as
a whole copy, and game actions take a few.

## What the choice brought with it

- **The map is a second memory.** In the module's own memory, the module could wipe its marks. It is
  validated as having one memory, so none of its instructions can name the second.
- **A store marks one card, even if it straddles two.** The reset copies 8 bytes past each card's end
  instead, which is cheaper than a second mark on every store.
- **The host's writes count too.** Every import writes through one function that records the range.
- **Memory cannot shrink**, so an instance whose memory grew is thrown away, and the call is charged for
  the replacement. To keep that rare, a module can export `reprise_prepare`, whose memory becomes the
  image; the SDK uses it to set aside a heap. Pages that nothing touches cost nothing.
- **Cards are charged for**, or a loop that stores one byte in each could cause far more copying than it
  paid for.
- **An instance that has been reset is as good as new**, so a dropped one is kept for the next world.
  That, and not cheap instantiation, is what the last two rows measure for dirty cards and whole copy.

## How we know it is exact

One property test scripts every kind of write, at addresses near card edges, with traps and growth
mixed in, and compares a long-running instance with new ones. Another runs 600 `wasm-smith` modules with
and without the pass. To check the tests, we broke the code: no 8 extra bytes, no marks for host
writes, and marks that ignore a store's offset. The first test caught all three; the second caught the
two that do not need the host.

The first generator was nearly useless: only 28 of its 600 modules wrote to memory at all. Half are now
generated without branches, and the test fails unless more than 60 write.
