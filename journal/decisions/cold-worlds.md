# An action in a cold world, and in a busy one

## The problem

One world's thread takes 7.0 to 7.7 µs an action, where 20,000 players need 5.9. And in a launch night the same code runs on three copies of worlds that are small, take turns, and get one call to an entry.
Nobody had measured that case by itself. So `replay` now takes a number of worlds. It also runs under the newest revision, where it ran under the first and so hashed less; asks after each entry what an executor reports; and counts processor time.

**An action took 24 to 33 µs among 500 worlds of 16 players, and 5 to 6 in one world of 20,000.** The instructions are much the same, so the rest is waiting for memory.

| A cold action, before | % of the example's samples |
|---|--:|
| The world's own machine: the module's code, which waits for its memory; the runtime's store; the card map | About 28 |
| Lookups, and the tables and roots that they start from | 11 to 15 |
| What is asked after each entry: the first timers, and the sizes of all tables | 6 to 8 |
| Each table's plan, and the reducers' names | About 6 |

## The limit

A cold action must read its session, which is four misses in a row, and the tables, roots, leaves and rows of about seven lookups, which are five or six more if the lookups go side by side.
That is about 150 cache lines. At ten at a time and 150 ns a miss, with the chains, it is 3 to 4 µs, on top of the 2.5 to 3 that the 24,000 instructions take. **So the limit is about 6 µs.** This is arithmetic: the machine has no counters.

## How it was measured

All versions run at once on each of two cores, and count their own processor time. So each figure is a pair, one for each core, and only those of one row can be compared.
The machine is a Zen 5 whose other 30 cores were compiling, which left little of the shared cache. The builds have no LTO and no profile. Every version ended with the same two hashes.
*Cold* is `replay 0.0002 16 150000 1 500`, and *busy* is `replay 0.2 20000 1000000`. Each change was switched off in a build that had the others of its step. The ratios are with it over without it.

## What was built

| Change | Cold | Busy |
|---|---|---|
| **Worlds share machines.** After an entry, a world gives its machine to the module's spares, and takes the one that its thread used last | 0.75, 0.72 | |
| **They share their schema and their tables' plans,** where those are equal to the module's. A world from a snapshot had its own of both | 0.94, 0.94 | |
| **What every entry reads is asked for at once:** the world, its store, its tables and their roots | 0.77, 0.74 | |
| The same for the places where its output goes | 0.98, 0.97 | |
| **A trail notes every read.** It left out those that a hint had answered, and in a small world the 256 hints answer nearly all. So its trails were empty | 0.84, 0.84, by a first form that voided the hints at each entry | |
| **The next expiry of a keyed receipt is remembered.** Each tick and each report searched for it, in a second cold store | 0.91, 0.89 | |
| **A read tries the path at its place in the trail,** before a hint or a search | | 0.96, 0.95 |
| **Timers' rows are fetched only 2 ms ahead,** with the rows of the same key in the table that their reducer last wrote | 0.99, 0.99 | 0.98, 0.98 |
| A trail fetches its row by its place, and not by searching the tags | | 0.97, 0.99 |
| **Eight calls' trails are followed together,** in place of a ring that took each a level further during each call | | 0.99, 0.99. It is less code |

These were not measured apart: the reducers' signed names are the module's; a table of at most 1,024 timers is not searched for a burst; a scan from the start and the first key of an empty tree read no leaf;
and an executor asks for its own fields when it is given entries, which no example covers.

| µs | Before | After | Ratio |
|---|---|---|---|
| **Cold** | 23.8, 22.1; 30.6, 24.5 | 7.9, 7.2; 11.0, 9.2 | **0.32 to 0.37** |
| 20,000 players at 1 GB | 4.88, 4.69 | 4.45, 4.23 | 0.91, 0.90 |
| The same, a tenth making half the calls | 6.57, 4.86 | 6.03, 4.46 | 0.92, 0.92 |
| 5,000 players at 0.2 GB, as uneven | 5.62, 5.85 | 5.22, 5.23 | 0.93, 0.89 |
| A transfer | 0.94, 1.19; 0.92, 1.18 | 0.96, 1.22; 0.94, 1.20 | **1.01 to 1.02** |

A transfer is dearer, we think because it now notes reads that a hint answers, and gains nothing from a trail.

**Why sharing a machine is safe.** [A machine that has been reset is as good as new](sandbox-reset.md), and dropped ones already passed between worlds. One that was interrupted, or grew, is dropped as before.
A world keeps its own if its module declares memory or its calls have touched over 1 MiB, since that memory is counted as the world's.
At first a lent machine counted towards the process's 256 spares, so other modules' idle ones could stop all sharing. A test showed that, when it ran in one process with the rest. The figures are of that form, which had two more atomic operations in each entry.
A node now has about one machine for each module and thread, where it had one for each copy, and a new match maps no memory.

**What it costs.** Two locks for each entry. A flipped bit in a shared plan or machine reaches all of a node's worlds of that module, as one in its code or image did. A rebuilt copy shares a plan only if that equals the one that it has made itself.

## What did not help, and wrong guesses

- Leaving out the trail's fetch of the branch above the leaf, now that its path is followed: 1.03, 1.04.
- Groups of 4, 8 and 16 calls were within 1% of each other. We had expected more of groups: a third of the ring's time was at the first prefetch of each leaf and almost none at the next three, which looks like page walks.
- [An earlier profile](cheaper-work.md#wrong-guesses) put entering and resetting instances at under 1% of a fleet, and so cleared the sandbox. The cost of a cold machine was in the module's own code and in `Game::run`.
- Callgrind 3.19 crashes on the clock that the examples now read. For the count below, `thread_time` was made to return zero.

## What stands in the way

**5.9 µs is not reached.** A tenth off 7.0 to 7.7 is 6.3 to 7.0, if a node gains what the example does. `capacity` was not run, since it needs the whole machine.
[The gateways are as full as the thread](what-fills-one-world.md) at that size.

An action is about 24,000 instructions, and no function of ours has over 7%: the imports' own code 7.1, lookups 7.0, trails 6.4, updates 5.4, copying 5.4, and the search of the card map about 6, which LTO halves.
The module's code is about a quarter, and sets the fuel. Three hashes of each written row and three for each receipt are part of the state's hashes.

What is left to try is each worth 1 to 3%, by the profile: a session is in five allocations, and so on five pages; each call takes its thread's interrupt lock twice; and a module that can send sums every table's size before each call.

A cold action is within twice its limit. In a node it is colder than here, since a lean heap has small pages and the gateways share the core.
