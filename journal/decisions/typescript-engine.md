# The engine for modules in TypeScript

A studio could write its rules only in Rust. A prototype had shown that QuickJS-ng runs inside the present sandbox, at 3.6 times Rust's time for a
transfer, and had left three problems: five nested calls at most, 3 to 4 s for each publish, and prices that were too low.

All figures are from a 32-core AMD EPYC that other builds were using (load 30 to 200), with no hardware counters. Times are the best of many short rounds.
Means of longer runs varied by a factor of three, and could not rank the changes below.

## Compiling the engine once

| Option | Verdict |
|---|---|
| The script is a data segment, and machine code is keyed by the module without its data (the prototype's plan) | Not built. The host would have to take over initialising memory, for every module or by a second path, and the builder would have to rewrite the engine's sections |
| **The script is a last custom section, which the engine reads through a new import, `script`** | Chosen. Linking is an append. The bytes before the section are a whole module, so the key is their hash |

The import also marks a module as an interpreter. No earlier binary loads one, so no old log holds one, and its own limit and prices need no test of the
world's revision on the path of a call. `Features::SINCE.interpreters` keeps it from being published until the cluster is at revision 6.

The compiler's child process gets the engine alone, and does not prepare it. Otherwise a script that throws as it loads would throw the machine code away
too, and the next save would wait for the compiler. Preparing is bounded by its budget in any case.

From saving to live under `reprise dev`, ten saves at a load of 30 to 50: 0.46, 0.47, 0.49, 0.51, 0.53, 0.54, 0.74, 0.79, 0.95 and 1.17 s. The first start takes 6 s, since
three nodes and the command each compile the engine. My first measurement gave 0.00 s ten times: `npm install` had written the lock file, which caused one more build, and I was reading each answer one save late.

## Depth

The interpreter's loop weighs over 100 KB and really takes under 1 KB. The prototype's split of the loop is kept (`interpreter.c`), and the limit is 16 MiB for interpreters.
A script nests 1,432 plain calls, 421 through `map` and 127 through getters. The first two end in a `RangeError` with its line.

A limit above the native stack would let a hostile module force the second attempt, which relinks its code, in every call.

| Option | Verdict |
|---|---|
| Charge for depth | The charge must cover 16 MiB of page faults, and would fall on honest getters that touch none |
| Discount large frames, and admit a module only if its real frames are within the discount | Sound, but a second scale of weights, and a new release of the compiler could then refuse the engine |
| 16 MiB for every module | Rust gains nothing, having 256 KiB of its own stack, and every runaway recursion in a test would take the second attempt |
| **A node's threads get the whole stack, and tools keep the small one and the second attempt** | Chosen. It costs addresses, and memory only on a thread where a module has really gone that deep |

## Prices

Real time over nominal time, for the same chores (`prices`, in `crates/sandbox/examples`):

| | Computing, median (range) | Rows, median |
|---|---|---|
| Rust | 0.70 (0.50 to 1.24) | 0.4 |
| TypeScript at the old prices | 0.91 (0.73 to 1.42) | 0.95 |
| TypeScript with instructions at 1.5 times | 0.57 (0.45 to 0.64) | 0.60 |

Rust's row work is overpriced because the imports are priced for tables that miss the cache. A factor of 1.5 puts the engine between Rust's two figures. Raising only
`br_table` and calls was not tried. Replacing an instance whose memory grew now costs an interpreter 400 ns for each card that it prepared: `grow_memory` is at 1.08 to 1.19, beside Rust's 1.3.
A module gets its prepared heap and 1 MiB more, so the card map stays near 4 KiB.

## What each change gains

A transfer between two rows that are in the cache, with its reset, and with one edit left out at a time (`build.js --without EDIT`). The best of 32 sets of rounds:

| Left out | µs | The edit gains |
|---|---|---|
| Nothing | 1.31 | |
| `leaves`: the loop calls the glue's functions itself, with no frame | 1.51 | 13% |
| `comparisons`: small bigints are compared as integers | 1.44 | 9% |
| `rows`: flat objects are freed without the queue | 1.37 | 4% |
| `interrupts`: no counter of QuickJS's own | 1.35 | 3%, near the noise |
| `collector`: no list of objects | 1.32 | 1%, within the noise. It stays, since the collector must not run anyway |
| All five | 1.68 | 22% |

- **A wrong guess:** I gave `random_get` zeros, believing that only the C library's stack guard read it. QuickJS keys its hash tables from it, and with zeros nearly all keys collide.
  2,000 updates of a `Map` took 8,275 µs, and take 937 with a fixed, patternless key. Every test had passed; only the table of prices showed it. The key is public, so a player could choose colliding keys, within the call's budget.
- `range` was first written in the SDK. Moving it to C, together with the hash key and `rows`, took a brief scan from 7.0 to 2.0 µs. They were not measured apart.
- `fail` and `ensure` build no stack trace: a call that throws and catches one takes 0.76 µs, and an empty call 0.31.
- The prototype's allocator and its packing of rows into ready-made shapes are kept, and were not measured again.

With the world's own bookkeeping, a transfer takes 1.85 µs beside Rust's 0.70, and a Lanternfall action 8.0 beside 1.9. A profile of Lanternfall is flat beyond the
interpreter: its loop 28%, entering functions 8%, freeing 4%, unpacking 4%, and the reset's copying 6% at most.

## Whole clusters

Three nodes and the players shared the machine with other builds, so none of this is a figure of record. No run gave a wrong answer.

| `transfer`, 8 s | Load | TypeScript, a second | µs of the world's thread | Rust, a second | µs |
|---|---|---|---|---|---|
| First pair | 26 | 329,000 | 3.04 | 462,000 | 1.32 |
| Second pair | 24 | 415,000 | 2.41 | 392,000 | 1.51 |
| Three pairs | 84 to 170 | 100,000 to 141,000, and the slowest refused 400,000 calls | 6.1 to 9.3 | 104,000 to 157,000 | 3.9 to 5.3 |

At the lower loads TypeScript's world thread was fully busy, and Rust's was not. So the engine is what limits it, near the target of 330,000 or above.

| `busy-world` | Load | Misses | Reply p99 | µs of the world's thread |
|---|---|---|---|---|
| TypeScript, 2,500 players, 1 GB | 34 | 0 | 38 ms | 28 |
| TypeScript, 2,500 players, 0.05 GB | 26 | 0 | 33 ms | 27 |
| Rust, the same | 46 | 0 | 153 ms | 19 |
| TypeScript, 5,000 players | 69 | 321,000 | | 83 |
| Rust, the same | 72 | 146,000 | | 35 |

2,500 players were all answered, but neither language met the 10 ms that a size needs in order to hold. Whether TypeScript holds 2,500 or 5,000 needs a quiet machine.

[On a machine of its own](../runs/figures-at-revision-6.md), that guess about the target proved wrong: a transfer took 4.1 µs of the thread, which is 232,000 a second, and five runs of six had refusals.
Rust's took 1.9 µs there, against 1.4 above, so that machine's cores are slower. 2,500 players held in the one run without stolen time, at a p99 of 9.9 ms.

## The glue is in C

It builds rows from QuickJS's private shapes, takes blocks straight from the allocator, and is called from inside the loop. All of that is `static` in `quickjs.c`, and is inlined because the two are
one unit. Rust would need those exported, and could inline them only with link-time optimisation between rustc's LLVM and Clang's, of the same release. It was not built, so the cost is a guess: `leaves` shows what one call more is worth.

QuickJS's source is not in the repository. `./x engine` fetches its crate, applies `edits.js` and compiles it, and the result is committed, so that building Reprise needs no Clang.
`npm run check` compares a hash of the sources with the one in the file.

Of QuickJS's own tests, the language, closure, loop and bigint suites pass on the edited engine, and 25 of the 30 parts of the built-ins. The other five want its runner's hooks, or file names in stack traces, which are ours. test262 was not run.

## What would cure pure computing

An opcode takes about 4 ns: a jump through a table, a payment, a test of the budget and of the epoch, and a card mark for each push. Loops, maps and floats take 25 to 80 times Rust's time. None of these was built.

1. **Cheaper metering of the loop:** write the fuel to the panel only before calls, and mark the value stack's cards once for each call. Estimated: 1.2 to 1.5 times.
2. **Compile bytecode to WebAssembly when the module is built,** with locals in registers and fast paths for integers. Estimated: 3 to 5 times. But each script then has code of its own, and a save waits for the compiler.
3. **Compile typed functions ahead of time,** as AssemblyScript does, for those that use only numbers and typed arrays. That one was within 2.3 times of Rust in the prototype's search of a grid. It is the only real cure, and it is a compiler of our own.
4. **Link a Rust crate beside the engine,** for a game's one hot function. It is the cheapest to build, and needs Rust again.

V8 has no deterministic metering and no cheap reset, so it stays out.
