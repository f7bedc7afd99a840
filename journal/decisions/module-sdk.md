# The module SDK

## No list of tables

A studio adds a table by writing a struct. If it also had to name it in a list, a forgotten reducer
would compile and simply not exist. The host calls reducers and tables by number, so something has
to find and number them.

Each attribute makes a static that registers itself through the `inventory` crate. The constructors
run once, at publish, and the sorted result is part of the image that every call starts from. So a
table's number costs a call one load. Numbers follow names, not link order, which belongs to the
linker. An export for each declaration would also have worked, but would have put a naming scheme
into the ABI for every other language to follow; we did not build it.

The price: a timer table without its reducer is found at publish, not by the compiler. The reducer
names the table by its argument's type, so that a file of tables need not import the rules.

## The allocator

Memory is reset after every call, and the reset pays for each 512-byte card written. A bump allocator
that never frees is the obvious fit, but a loop that unpacks a string from each row would run out of
memory. So ours keeps a free list for each power of two and never merges: about 60 lines.

Against `std`'s own (dlmalloc, warmed with the same 512 KiB), with `cargo bench -p lanternfall`. To
repeat it, remove `#[global_allocator]` from `guest/heap.rs`. Five alternating runs on a 32-core
machine that was very busy, so the table gives the best and the median, in ns for a whole call and its
receipt:

| | `move_to` | `gather` | `craft` | Module bytes |
|---|---|---|---|---|
| Ours | 3,309 / 3,381 | 4,407 / 4,610 | 5,693 / 6,237 | 164,015 |
| dlmalloc | 3,819 / 4,282 | 4,987 / 5,371 | 6,312 / 10,498 | 171,946 |
| Ours, without overflow checks | 3,310 / 3,880 | 4,457 / 4,695 | 5,456 / 6,899 | 159,459 |

Ours saves 0.5 to 0.6 µs an action at best against best, or 10 to 13%. It can waste up to half of a
large block, and a freed block serves only its own size, which matters little in a heap that lives for
a millisecond.

## Overflow checks stay on

The last row above is the reason: we could not measure their cost. A purse that wraps round to 18
quintillion gold is replicated as faithfully as any other, and a panic is rolled back.

## Searching an index

We first thought of a tuple, `filter((level, 100..))`. That needs an implementation for every
prefix of every arity, with and without a range, and "one value" overlaps with "a tuple". Peeling off
one column at a time, `equal(level).range(100..)`, needs two methods, and a wrong type is reported as
"this column holds `String`, not `u8`".

Handles borrow nothing from `Tx`, because rules read one table while they write another. The host
keeps no cursor, so writing during a scan is safe. Rows come in batches of 4, then 8, up to 64; these
sizes were not tuned.

## A mistake

`Tx` had a method `position()`. Trying deliberately bad modules showed that it silently hid the
accessor of a table called `Position`, which is among the first that a game would write. It is
`log_position()` now, and a table whose name would be hidden is refused with a message.
