# Counting a module's work and depth

## The problem

Whether a call ran out of budget is part of a world's state, so it must come out the same on every copy
and in every later replay. Wasmtime's fuel has changed between releases, and its stack limit is in
native bytes. So one pass rewrites the module to count for itself. That left three questions: what the
counting costs, what a unit should be worth, and how to bound a stack that we cannot see.

The figures come from `cargo run --release -p reprise-sandbox --example prices`, which runs Rust
reducers from `tests/modules/chores`. They are the best of 15 rounds or more, on a 32-core Xeon virtual
machine that was busy with other builds.

## What counting costs

Each part of the pass was switched off in turn ("Try other ways to reset and to meter, behind a
switch"). Times are in µs. Without marks, memory was not properly reset, so those two columns are rough:
the sort is faster without marks than without anything.

| | None of it | **All of it** | No fuel | No depth | No marks | Fuel in a local |
|---|---|---|---|---|---|---|
| Two lookups and two updates | 1.10 | **1.15** | 1.16 | 1.17 | 1.09 | 1.17 |
| Float arithmetic | 1,079 | **1,088** | 1,087 | 1,090 | 1,083 | 1,096 |
| Sorting | 519 | **527** | 471 | 528 | 421 | 533 |
| Path finding | 688 | **793** | 717 | 784 | 768 | 768 |
| `HashMap` | 397 | **462** | 428 | 459 | 435 | 446 |
| `BTreeMap` | 885 | **1,040** | 861 | 973 | 1,010 | 969 |
| Formatting text | 721 | **1,002** | 816 | 950 | 910 | 954 |
| A loop that only stores | 42 | **370** | 336 | 370 | 73 | 370 |

A typical action pays about 5%, since its time goes on the tables. Ordinary computing pays 15 to 40%.
The worst case we found, a loop of nothing but stores, is nine times slower.

Fuel lived in a global at first, which was loaded and stored in every run of code. The alternative keeps it in a
local as well, and reloads that after each call. It was at best 7% faster and made no difference to
actions, so it was not worth a second copy of the count ("Keep dirty cards and fuel in a global").

## Fuel in a register

That table had no empty loop in it. A global's load, subtraction and store are a chain of about five cycles, which
any real work hides. But the commonest runaway does no work, so its nominal millisecond took two to five real
ones, and a 10 ms budget stopped a whole world for 43. And the host reached the global through the runtime, which
checks its type each time: 4 to 17% of an action.

So we went back on the choice ("Count fuel in a register, and keep it where the host reaches it directly"). A function
counts in a local, and stores each new value beside the card map without ever waiting for it. Storing only before
calls would be cheaper still, but a trap can come at any load, and the work of a call that trapped is an outcome too.
An empty loop is now stopped in 1.2 to 1.4 ms, and was in 2.4 to 4.0 on the same machine.

The rules are still version 1. The old pass and the new left the same fuel in 600 generated modules, and in a
module that ends in each of six ways, which is now a test.

## What a unit is worth

The first guess, 16 units to a nanosecond, overcharged: a nominal microsecond of computing took 0.5 to
1.0 real ones. With 24, and the host's prices adjusted, real time divided by nominal time is:

| Computing | | Rows in the table | 100,000 | 1 million | 10 million |
|---|---|---|---|---|---|
| Copying bytes | 0.52 | Scanning by primary key | 0.88 | 0.88 | 0.91 |
| Sorting; growing memory | 0.75 | Updating | 0.30 | 0.58 | 1.28 |
| `HashMap` | 0.77 | Inserting | 0.62 | 1.06 | 1.74 |
| Empty host calls | 0.87 | Random lookups | 0.53 | 1.38 | 3.06 |
| Formatting text | 0.88 | Updating an indexed column | 0.93 | 2.08 | 3.86 |
| Path finding | 1.04 | Scanning by another index | 0.47 | 1.52 | 3.86 |
| Float arithmetic | 1.29 | Short scans | 0.79 | 1.92 | 4.26 |
| `BTreeMap` | 1.56 | | | | |

No one price suits a row: a random lookup takes 140 ns in a small table and 800 ns in one of 10 million
rows. Prices could follow a table's size, which every copy agrees on. We chose not to, because a reducer
that passed its tests would then start to fail as its world filled up. The cost of that choice is that
in a very large world, a call that spends a 1 ms budget on random rows takes about 4 ms.

## Depth

The usual way is to weigh a frame by its locals and its operand stack. That is not a bound. An optimiser
that sees a value computed before a call and again after it may keep the first, so a function with one
local can need thousands of slots. We built that function (2,000 products, a recursive call, the same
products again). With the usual weight it overflows the native stack first, which would have stopped
every copy of the world at the same call. It is now a test.

So a frame's weight also counts a slot for every value that the function computes. Most real frames are
far smaller, and large functions cannot recurse far. Game rules should not notice. An interpreter
compiled to WebAssembly, with one huge function that calls itself, probably will, and would need rules
with a larger stack.

A function takes its frame on entry and hands what is left to each callee, so nothing is given back on
the way out, and the pass need not find every exit.

## Messages

A failure's words are stored in receipts, and a refused publish is in the log. So neither quotes
wasmtime or its parser. To tell an author which feature to turn off without reading the parser's error,
we validate again with each feature left out, and see which one the module cannot do without.

## Still open

Compiling is bounded only loosely, by size and by values times branches ([fuzzing.md](fuzzing.md)).
Lanternfall (164 KB) loads in about 260 ms on one
thread and 70 to 160 ms on all; a module at the 16 MiB limit was not measured.
