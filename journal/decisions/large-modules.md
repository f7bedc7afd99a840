# Large modules

## The problem

A studio's trial found that 6 to 7 MB of code sat on the compiler's bound of 20 s of processor time. The same module was accepted and then
refused. We had assumed that processor time does not depend on how busy a machine is. It does, through shared caches and sibling threads.
The yardstick has 429 tables, 776 reducers, 11.9 MB of code, and one table of 102 columns, where we allowed 64.

## The verdict

| Option | |
|---|---|
| Raise the bound | Moves the edge, and keeps it |
| Count the compiler's instructions | Needs counters that virtual machines often lack. Not built |
| Count the module's branches, and make time no verdict | Chosen |

The one shape that we know to be worse than linear is a function of many branches: [95,000 took 23 s](tenants.md), or 2.5 ns for each branch squared.
So an offered module may have 16 billion squared branches, about 40 s. The bound on time stays for shapes that we do not know, at about ten times
an honest module's need, and gives `unavailable`. Peak memory depends on which functions are compiled together, so a compiler that runs out tries again on one thread, and only that counts.

We first counted `call_indirect` as one branch. A hundred functions of 4,600 each then passed the count, and were still compiling after 45 s on one thread. So it counts as four.

The cost: a hostile token can hold one of a node's two compilers for up to 600 s of processor time at once, where it had 20.

Three waits were also too short: the node's 60 s for a publish, the command's 60 s, and the 10 s after which an upgrade went ahead without a copy, which would then
stall its players. All grow by `time_to_compile`.

`large-module` repeats Lanternfall's functions up to 12 MB. Three nodes shared 16 cores of a busy machine, one run each:

| Compiler's threads | Publish | Upgrade | Restart |
|---|---|---|---|
| 4 | 21.4 s | 23.9 s | 23.1 s |
| One for each MiB, on up to half the cores (8) | 16.0 s | 13.5 s | 12.0 s |

## Machine code on disk

The restart was nearly all compiling, and so would be the waking of a world whose module had left memory. The floor is reading the machine code, so a node now keeps that in its data folder.
In one run of `large-module` on 32 busy cores, a publish took 9.4 s, an upgrade 9.0 s, and **the restart 0.39 s**.

Wasmtime has a cache of its own. It was not tried, because the node would still have to start a compiler's process and rewrite the module to find the key, and because those files are not authenticated.
Running bytes from disk as code needs more than a checksum:

| What could go wrong | What prevents it |
|---|---|
| Someone who can write the data folder plants code | The tag is keyed by the node's secret |
| Another build meters differently, with the same version number | The key covers the hash of the binary itself. Its size and date would be cheaper, but reproducible images fix the date |
| The disk moves to another processor | The key covers Wasmtime's hash of its settings and target |
| A bit flipped while it was compiled, which a restart used to cure | Any copy that diverges or stops empties the cache |
| A module that was compiled under a log's looser bounds is then offered by a tenant | A request never reads the cache |

The cost is that a deleted world's code stays until newer code pushes it out. Modules under 512 KiB compile in well under a second, and are not kept.
The TypeScript engine is kept once for all scripts, in 3.4 MB: three local nodes restarted and answered a call in 0.11 s with it, and in 1.16 s with their files spoilt.

At first the cache looked at the disk only when it wrote, so a disk that filled later would refuse players while holding up to 1 GiB of code. Under 1 GiB of free space, it now shrinks each time that the disk is measured.

## 256 columns

Three things were a 64-bit mask. The planner's sets and an import's edits are now one `ColumnSet` of four words. The third is the protocol's patch.
A longer mask would change three clients, and released C# clients would apply bit 1 to column 65 as well, with no error. So a table of over 64 columns
is never patched: its changed rows are sent whole, which every client understands. That costs bandwidth for a wide table that is also hot.

We first sent only a `Put`. Live totals read that as a new row, so `COUNT(*)` of a table of 65 columns rose with each update. A `Remove` now comes before it. Clients show the pair as one change.

## The quick build

It keeps the optimisation level, so that budgets mean nearly the same, and gives up whole-program optimisation for incremental compilation.
After one edit to a module of 60 tables and 120 reducers (0.9 MB), `reprise build` took 27.4 s, and `--quick` 1.4 s, checks included.
In one run each of `small-world`, an action took 56 µs with Lanternfall's quick build, and 50 with its usual one.
