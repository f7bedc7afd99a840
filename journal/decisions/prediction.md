# Prediction by the module's own reducers

## The problem

At 80 ms from the server, a studio's avatar moved 90 ms and a tick after its key. Lanternfall's page hid that by hand: it kept its own tile, counted its unanswered steps, and went back when one failed. That is a second copy of the rules, and it covered only walking. Reducers are deterministic WebAssembly, so the client can run the first copy.

## The module for clients

What a world runs cannot be given to players, since it has every reducer's code and secrets.

| Option | Verdict |
|---|---|
| Strip the built module by its call graph | Its data is one segment, and reducers are reached through a table of function pointers. It could not tell a secret from a message |
| Rust: a `cfg` in the flags | Every dependency is built again, and each game gets a warning of an unexpected `cfg` |
| **Rust: a feature of the SDK, which turns registrations into nothing** | The linker drops all that nothing reaches, in the game's other crates too. It has a target folder of its own, since Cargo gives both builds one file name |
| TypeScript: esbuild's tree shaking | It must keep any call that might have a side effect, so it keeps every reducer and every computed constant |
| TypeScript: a file of its own for predicted reducers | A secret leaks through the first shared import |
| **TypeScript: mark each of the project's declarations as pure, drop its other statements, and shake again** | It needs no parser, since esbuild begins each top-level statement on a line of its own |

The first version of that leaked: a destructuring declaration was taken for a plain one, and stayed. The test with planted secrets found it. So the build now first shakes the project with nothing to use it, and stops if anything is left. A dropped statement that would have changed a kept variable stops it too. That check is by patterns, and a miss costs a wrong prediction, never a secret.

The names of the predicted reducers were first found by loading the script in Node. A script that uses the engine as it loads would then have failed `generate` merely for having the word in a comment. It is now loaded in the engine.

| Lanternfall | `predicted.js` | With gzip |
|---|---|---|
| Rust | 156 kB | 41 kB |
| TypeScript, of which the script is 19 kB and the rest is the engine | 2,067 kB | 584 kB |

It is base64 in a module, so that pages, bundlers and Node all load it in one way. The client itself grew from 91 to 121 kB before compression, clock included, for every game.

A script could instead run in the browser's own JavaScript, with no engine to download. But that needs a second implementation of tables, ranges and packing, and cannot put variables back after a call or stop a loop. It is the next thing to try if 584 kB matters.

## Memory and loops

Each call must start from the same memory. Copying all of it back is a megabyte for Rust and three for TypeScript. The sandbox's own pass marks what is written, but in a second memory, which Node 20 cannot load. So the builder has a small pass that moves the module's memory up by a page, keeps a card for each 4 KiB there, and counts calls and turns of loops. It does not reproduce the world's metering, so a call that the world stops for its budget may be predicted, and is then corrected.

## What is known

A row in the cache is known. Absence is known only where one query and the table's rule both hold for every row that the read could find. Reads become a span for each column, in the bytes that keys sort by, and conditions are judged on those spans as true, false or unknown. The same judgement, with one row's values, says which queries a predicted row belongs to.

The node could have sent each query's parsed form. Parsing a part of SQL in the client needs no change to the protocol, and whatever it cannot read is unknown, which only gives up. A test draws random conditions, views and reads, and has each reducer fold all that it read into a row, so any wrong absence shows as a wrong prediction.

`gather` reads a private ledger and inserts a private timer, so by these rules it could never be predicted, and seeing the `player` row was not enough. Carrying on with rows that are made up would be a guess. So a reducer can ask whether it is a prediction, and skip those lines.

## When the layer is made again

A call's effects arrive just before its reply. Running the unsettled calls after each *message* would count that call twice for a moment, so it is done in a microtask after the frame. After a change of node, the restored view may or may not show the calls in doubt, and their replies come a round trip later. The layer is then left as it is until they settle. With that taken out, a call that earns 5 coins is shown as +5, +5, −5.

Each welcome brings a new copy of the schema, which was at first taken for a publish, and emptied the layer: +5, −5, +5. The race for the last ore did not show that, since there the restored view had the same rows. Both now have a test.

## Time

The aim was 0.2 ms. It is met for predictions that follow one another, and **missed for one that follows a wait,** on the only machine that was tried: a virtual one whose other cores were full. These are medians of a whole `move_to`, from its arguments to its callbacks, in µs, from one run.

| | Rust, 58 rows | Rust, 46,000 rows | TypeScript, 58 | TypeScript, 46,000 | Not predicted |
|---|---|---|---|---|---|
| Node 20, twenty in a row | 28 | 25 | 36 | 36 | 4 |
| Chromium, twenty in a row | 30 | 35 | 30 | 45 | 5 |
| Node 20, each after the last one's reply, at a load of about 60 | 228 | 172 | 256 | 276 | 34 |
| The same, at a load of over 100 | 338 | 339 | 486 | 428 | 55 |
| Chromium, each after a frame, at a load of over 100 | 605 | 575 | 690 | 655 | 220 |

`cargo nextest run --workspace --test cluster --run-ignored only --no-capture prediction::measure` gives the rows for Node. The size of the view does not matter. What does is whether the code is in the processor's caches: a call that is not predicted at all is 8 to 44 times slower after a wait too. No function has a tenth of the profile. Faster packing of keys and identities, and a look-up by a unique index that makes no generator, were tried together, and made no difference that could be told from the noise.

A game's first prediction took 1 to 16 ms, and once 25 under a profiler, since the engine compiles WebAssembly as it first runs it. The first scan of an index sorts its table once, which took 96 ms for 37,000 rows. Lanternfall does that only for one row.

## The share

With the benchmarks' mix, 84% of 2,001 calls were predicted: every `move_to`, `gather` and `say`, and none gave up. `craft` takes its id from the private ledger, and `offer` draws an `auto` key.

## What is left

- A page keeps its rules across a publish that changes no table. Nothing tells a client which module a world runs.
- Several queries together do not cover a read, so a box across two chunks gives up.
- A reducer's position is a guess, and using it cannot be noticed, since it is in the call's input.
- There is no prediction in C#, Rust or C, and none of events or results.

## A second reading

Fifteen odd projects in TypeScript were built with planted secrets. Two gave them away, in builds that reported success.

| Project | What clients got | Now |
|---|---|---|
| It imports a package that has a direct `eval` anywhere, even for another reducer | **All of its code.** Such an `eval` could name anything, so esbuild shakes nothing. The check for strays looked at the project without its packages | The build for clients makes each `eval` indirect |
| One statement makes a predicted reducer and another, as a factory does | Both | Refused |

The missing rule was that the result itself was never examined. The build now starts the pruned script in the engine, and stops if that declares any reducer without `predict`, whatever kept it. That also caught a `require` of `index.ts`, which makes one statement of the whole file. The price is that a predicted reducer cannot `run` an unmarked one, and must share a function with it.

Namespace imports, JSON, enums, static fields, CommonJS and several names in one declaration leaked nothing. Code behind `isPrediction()` is still given to clients, as the manual now says. In Rust every table's name and columns are in the module, but a node's welcome has those too.

Left: `const _ = MAP.set(..)` is dropped without a word, and so is a predicted reducer in a file that is `require`d. Each costs a prediction, and no secret.
