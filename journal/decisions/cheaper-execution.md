# Cutting execution again

## The problem

A world's one thread limits how many players it holds. With no node around it, a Lanternfall action took 4 to 6 µs and a
transfer 1.0 to 1.7. We wanted a quarter off the first and the second under 1 µs, with no change to any price or outcome.

Two examples in `crates/world` measure this: `replay` and `transfers`. Each always plays the same game and ends with the
hashes. Callgrind counted about 10,400 instructions for a transfer and 22,500 for an action, and no function of ours had a
tenth of them. A profile at 1 GB added what Callgrind cannot see. About a third of an action was spent waiting for memory,
and the dearest instructions of a transfer were wide loads of a value that had just been written in narrow pieces, which
the processor cannot forward from its store buffer.

## Measuring on a shared host

One binary took 3,833 and 6,160 ns an action a minute apart, on a 4-core EPYC virtual machine that ran nothing else.
Running two versions side by side did not help, since each core has its own neighbour. So the versions now share one core,
take turns of 100 ms, and count the thread's own time. The times still wander, but their ratio moves by only a few
hundredths. The figures below are such ratios, new over old, with one for each of four cores.

## What was done

| Step | A transfer | An action at 1 GB |
|---|---|---|
| 1. Hints, and changes built in place | 0.84, 0.85, 0.83, 0.87 | |
| 2. Scans side by side, a cheaper entry and reset, receipts that keep their hash | 0.77, 0.76, 0.77, 0.82 | 0.89, 0.91, 0.86, 0.88 |
| 3. Kept addresses, decoding without allocation, branches of three cache lines | 0.70, 0.63, 0.77, 0.70 | 0.83, 0.80, 0.85, 0.88 |
| 4. One codegen unit for each of four crates | 0.68, 0.61, 0.62, 0.72 | 0.76, 0.80, 0.83, 0.83 |
| 5. Timers' rows fetched ahead, and a node's lines asked for together | | 0.78, 0.73, 0.86, 0.83 |

Each row includes those above it, and is from a run of its own. Within their own runs, the fourth step gained 2 to 6% and
the fifth 3 to 8%. The parts of a step were not timed one by one.

- **Hints.** A store remembers the paths to 256 keys, under a hash of the table and the key. A path is the place of a
  child at each level. It is believed only if the entry at its end has the key, so no write, undo or frozen view has to
  keep it right. The update that follows a read makes no search, and nor does a read of a popular row.
- **Changes built in place.** An update of the same size checks its indexes first, and then copies the key and both rows
  straight into the list of changes. One that changes nothing, or is refused, no longer copies a leaf that a frozen view
  shares, or puts its row in the next snapshot.
- **Scans side by side.** A scan of a secondary index looks up to 16 rows up together, a level at a time, so that their
  cache misses overlap. A timer table's next 16 rows are fetched in the same way. A scan that stops early, for
  want of room or of budget, may thus have made up to 15 lookups that it does not pay for.
- **Branches.** A search read up to seven cache lines of a branch. Three copied heads beside the reference count make it three.
- **The sandbox.** The store and the instance were moved by value around each call, and are now boxed. The runtime took 180
  instructions to put one global back, so the rewriting pass adds an entry function that does it. Each import found its two
  memories through a chain of six loads, and now uses addresses that are kept. That is the only new `unsafe` code, and
  `memories.rs` argues it.
- **Decoding.** A call's arguments stay in the log entry, and its reducer's name reuses an earlier call's string. In a large
  heap, even a small allocation often missed the cache.

## The result

Nanoseconds, before and after. With the same module, both ended with the same two hashes in every run.

| | Before | After | Ratio |
|---|---|---|---|
| An action at 1 GB, a tenth of the players making half the calls | 4,922, 5,189, 5,031, 5,291 | 3,685, 4,152, 3,935, 3,906 | 0.74 to 0.80 |
| The same with even traffic | 5,262, 5,614, 5,438, 5,942 | 4,266, 4,357, 4,567, 5,015 | 0.78 to 0.84 |
| An action at 11 GB, uneven, alone and in turn | 6,323, 5,142, 4,636 | 4,885, 3,539, 3,561 | 0.69 to 0.77 |
| A transfer among 100,000 accounts, Zipf 1.5 | 1,308, 1,389, 1,617, 1,680 | 906, 998, 1,128, 1,221 | 0.69 to 0.73 |
| The same, alone and in turn | 1,745, 1,780, 1,596 | 1,232, 1,001, 757 | |
| A transfer among 5 million, drawn evenly | 3,941, 3,950, 4,059, 4,185 | 3,648, 3,607, 3,689, 3,799 | 0.91 to 0.93 |

So a transfer has lost three tenths, and is under 1 µs when its core's neighbour is quiet. An action has lost about a quarter
with uneven traffic, and a fifth with even, which is short of the aim. At 11 GB that is 205,000 to 283,000 actions a second; 20 GB
did not fit the machine. Rows that are read at random have gained least, since they wait for memory as before.

**Memory.** Rows and indexes take what they did: at 11 GB, both versions peaked at 12.1 million kB.
A store has 2 KB of hints, a receipt has 16 more bytes, and a trail
has 64 more, which is up to 512 for each player who is present. The trails were lengthened after the runs above, and not timed again. A decoder
keeps room for up to 1,024 calls.

**Outcomes.** The simulator's trace follows metered costs as well as outcomes. Over 200 seeds it differed from the old code's,
and was the same once updates that change nothing or are refused marked their rows again, in a build made to check this.
`reprise verify` also replayed 217,000 positions of Lanternfall that the old code had logged, and agreed with its hashes.

## What did not help

| Idea | Result |
|---|---|
| 131,072 hints, so that nearly every lookup is a hashed one | 0.89, 0.90, 0.85, 0.88, against 0.89, 0.91, 0.86, 0.88 for 256. It saved 1,000 instructions, and the hint was itself a cache miss. So we built no hash index either, which would also cost memory for every row |
| Fetching the next call's trail a little at each lookup, and not all at once | 1 to 2% slower. The stall only moved, so we think that it is page walks and not a full queue |
| Fetching a branch's children before copying it for a frozen view | 1.19, 1.15, 1.19 against 1.18, 1.13, 1.18, relative to no view |
| Fat LTO | 1 to 3% off a transfer. An action was 1 to 3% slower on the EPYC and 2% faster on a Xeon. Linking took 6.5 minutes for 2 |
| Faster searches of the card map | Runs of bits took 758 instructions, and `memchr` 700, against about 800. We kept `memchr` for being the shortest |
| Reading a global, and setting it only if it differs | 97 instructions, against a handful for the entry function |

We expected the first step to halve the instructions of an update, and it took off a quarter: hashing the two rows is a
fixed 90, and the rest is spread thinly over bounds checks.

Two ideas were not built. Changes in one flat buffer would save an allocation for each row over 38 bytes, and would change
every reader of changes. A leaner module SDK could save a part of the 13% that the guest takes.

## Why a node is slower than the example

The same stage had taken 1.4 µs more in a node than in the example, under like conditions. We gave the example, one at a
time, things that a node does and it does not. The figures are ratios to the plain example.

| Added | Ratio |
|---|---|
| Reading the clock after each input, as the scheduler does | 0.99, 1.01 |
| Untimed work between entries that touches 3 KB an action, at 1 GB | 1.04, 1.06 |
| The same with 21 KB an action, at 0.2 GB and 7,500 players | 1.23, 1.16, 1.23 |
| A frozen view that is held, and renewed every 10 s, at that size | 1.13, 1.09, 1.14 |
| The same, renewed every second | 1.18, 1.13, 1.18; and 1.24, 1.24 at 1 GB |

Sharing a core's caches with matching could thus cost 0.7 to 1.0 µs, and the copying that a snapshot's view causes 0.4 to
0.6. Together they are about the missing amount. This is an imitation: neither was measured inside a node.

## What is left

Lookups are still a fifth of an action. On the Xeon, one whose trail was fetched took about 65 ns, and one of a cold row at
1 GB took 2 µs, which is far more than its cache misses should. We suspect the virtual machine's nested page tables.
