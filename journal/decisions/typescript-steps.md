# A second, smaller loop for TypeScript

## The problem

A transfer in TypeScript took 3.9 µs of the world's thread on the benchmark machine, and one in Rust 1.9. For 330,000 a second it must take 3.0, so the engine's own 2 µs had to be almost halved.

In a profile of the `transfers` example, QuickJS's loop was 60% of the time in the engine. Rows' packing was 11%, and the SDK's script nothing, since none of it runs in a transfer.
The loop's machine code said why: 28,900 instructions, of which 8,800 touch the stack. The base of memory, the program counter and the stack pointer were all spilled, because the function makes hundreds of calls.

The roofline for an interpreter here is about 25 instructions for each of a transfer's 50 to 85 opcodes, half of them dispatch and metering. At three a cycle that is 0.15 µs, against the 0.5 µs that the loop took.

The machine was at a load of 60 to 110, and times varied by half. So the figures are samples in the engine for each 100 in the world's own Rust, which does the same work in every variant. Variants that ran side by side can differ by up to 10% from noise alone, so smaller differences below show nothing.

## What was built

| | Transfer | Lanternfall |
|---|---|---|
| Before | 151 to 165 | 211 to 228 |
| The author's functions are translated to *steps*, with ten fused ones, ready shapes for object literals and eight intrinsics. Prepared objects are immortal | 123 | 169 |
| The step loop's last three calls are inlined, and so are making an object, a key and a write | 114 | 171 |
| It has no integer division, and takes its state from memory and not from arguments | 108 to 123 | 162 to 179 |
| Three more fusions, and the runner does the `drop` or the `??` after a call | 103 to 120 | 165 to 179 |

The reset, by the same measure, went from about 70 to 55 and from 48 to 30. That is what immortality gains, since a call no longer writes to the count of each function, table, shape and message that it names.
Its share of the first gain in the engine was not measured, nor was that of each fusion.

In `prices`, a counting loop went from 1,998 to 741 µs, lookups from 1,785 to 673, and moving rows from 1,257 to 746. Scans, JSON and the orbit gained nothing. Those are single runs.
No chore's real time rose above its price, but for a refusal and for growing memory, at 1.03 and 1.10.

Steps take ten times the memory of bytecode, so packages get none. Each step stands for one instruction and uses QuickJS's stack, so any case that is not plain is handed to QuickJS's loop, unchanged.

## What failed

| Idea | Transfer | Lanternfall | |
|---|---|---|---|
| None of these | 108 | 162 | |
| Fuel is written to the panel only before calls and returns | 110 | 167 | [The patch](typescript-steps-metering.patch), with `X=L` |
| A run of instructions is paid for through its `br_if`s | 106 | 155 | `X=B` |
| Both | 104 | 157 | `X=LB` |
| Both, and a store marks its base's card | 105 | 162 | `X=LBC` |
| The first four properties are compared before the hash table is used | 112 to 129 | 157 to 172 | [The patch](typescript-steps-first-properties.patch). Beside it, the plain loop took 117 to 123 and 163 to 179 |
| Dispatch by a tree of tests, and no jump table | 129 | 181 | [The patch](typescript-steps-tree.patch) |

At most 4% does not pay for a second set of metering rules.

**Wrong guesses.** We expected a loop with no calls to keep everything in registers, and to be three times as fast. It is under twice as fast on a transfer. The register allocator spills any long-lived value that once meets a fixed register, as an argument or a division does, and it still spills the step and the stack pointer.
Then we guessed that the metering's instructions were the limit, and then that mispredicted dispatch was. Neither is. The samples are spread over chains of dependent loads: five for a property, and three for a dispatch.

## Whole clusters

The same nodes, built without LTO or a guiding profile, ran each engine in turn, on 32 cores that other builds were using. Runs took 4 or 5 s, and none had a miss or a wrong answer. The benchmark machine was not free.

| | Before | With steps |
|---|---|---|
| Transfers a second | 335,000 (earlier, alone); 277,000; 295,000 | 281,000; 304,000 |
| µs of the thread for each | 2.92; 3.01; 3.09 | 3.05; 2.91 |
| 2,500 players, 0.02 GB: µs for an action, and reply p99 | 20.3, 12.7 ms | 18.2, 12.7 ms |
| 5,000 players | | 16.3, 30.5 ms, with the thread 49% busy |

**The gain in a transfer does not show in a cluster.** In this build the engine is about a third of the thread's time, so we expected 10%, which is also the noise. So 330,000 is not shown to be met.
Neither size of the busy world held here, though the thread was under a third busy at 2,500.

## What is left

About 30% of the engine's time for a transfer is gone, and 20% for an action, where almost half had to go. Next would be steps that address variables directly and skip the stack, a cached place for each property, and frames for calls that are made without QuickJS's twelve stores.

## How it was checked

`language.test.ts` gives 23 functions every pair of 31 operands, and compares the answers with Node's. It found nothing wrong in the steps, but three faults in QuickJS itself, which `edits.js` now corrects.
One could have hurt a game: `-100 < -3n` was false.
QuickJS's own tests, with every function translated, give the same 163 verdicts as before. Of those, 52 fail on both engines when run without QuickJS's runner.

Then about 1,500 generated programs, with generators, `await`, exceptions, closures, getters and numbers at their bounds, were each run as steps, as bytecode and in Node. A `WeakRef` to every object showed which had been freed.
Steps and bytecode never differed, in an answer or in what they freed. Node showed two more faults in QuickJS's compiler, either of which could have hurt a game, and `edits.js` corrects both:

- After a `continue` in `for (let i = 0; …)`, the closures of that turn shared `i` with the next turn.
- After an exception, the closures of the blocks that it left shared their variables with the next run of those blocks.

The two differences that remain are Node's departures from the standard: it joins an array that contains itself, and after a spread it orders a repeated key by its last place.

## On a quiet machine

These are three runs each, in turn, on an idle 32-core EPYC virtual machine, without LTO and with a stale profile. None had a miss or a wrong answer. The host stole 7 to 19% from those in brackets.

    reprise-bench transfer --language typescript --no-peers --in-flight 2560 --seconds 5
    reprise-bench busy-world --language typescript --players 2500 --gb 0.05 --seconds 8

| | Before (b8212b8a) | After (ee9af95d) |
|---|---|---|
| Transfers a second | (141,152), (155,016), 249,012 | (182,303), 328,510, 295,336 |
| The world's thread, µs a transfer | (6.55), (6.14), 3.91 | (5.00), 2.96, 3.28 |
| Lanternfall's reply p99, ms | (42.2), 7.5, 6.7 | (32.1), 6.8, 6.6 |
| The world's thread, µs an action | (45.8), 28.6, 29.4 | (37.3), 24.7, 24.9 |

So 2,500 players hold, and transfers fall 1 to 11% short of 330,000, with the thread full.
