# The world's thread: what is left to take

## The problem

20,000 players leave the thread 5.9 µs an action. It took 7.4 with 15,000 on one machine, and 9.9 on a slower one. A transfer in TypeScript took 4.1 µs, and 330,000 a second need 3.0.

Callgrind's count for `replay` with 5,000 players, in a build without LTO, says how much each idea could gain. The shares overlap.

| Part | Instructions |
|---|---|
| The module's own code, with its metering | 24% |
| Imports, with all that they do | 32% |
| Entering them, checking their arguments and charging for them | 7.2% |
| Lookups | 9.8% |
| The reset after a call | 9.3% |
| Timers, with their reducers | 17% |
| Rewriting the index for a repeating timer | 3.7% |
| Copying rows to the module | 0.5% |
| Copying keys and rows for an update, its undo and its change | 0.5% |

## What was done

- **A floor for the fuel, in place of the runtime's epochs.** Each function and loop checked its fuel, and then an epoch, with a call on the rare side. Now the fuel is compared with a word of the panel, which another thread raises
  to stop the call. [An earlier entry](tenants.md) turned this down for the load that it adds, and for writing to memory that the executor holds. But it replaces two loads, and the host's view of the panel now leaves the word out.
  A call stops at once, and no thread ticks. The price is a lock at each end of a call.
- **An open reducer is found by its signed name,** with no parsing of sixteen digits. The examples had never signed their calls, and so had hidden that cost.
- **An empty result allocates nothing.**

The versions ran side by side on one core, with LTO. These are ratios of processor time, less that of starting, for all three together. They include the example's making of its calls, and not the locks, which only a node takes.
The hashes were the same in every run.

| | New over old |
|---|---|
| A transfer in Rust | 0.93, 0.94, 0.93, 0.93; 10,680 instructions for 11,070 |
| In TypeScript | 0.93, 0.90, 0.87, 0.89 |
| A Lanternfall action in Rust, 20,000 players | 0.99, 1.01, 1.00, 1.03 |
| In TypeScript, 2,500 players | 0.95, 0.92 |

The last two changes can save no more in TypeScript than all three do in Rust, which is 0.1 µs. So the floor is at least 4 to 10% of a transfer there. Compiling the engine takes 5 to 10% less.

A second reading found that the test could not see a missed interrupt: the floor is also read after the call, so one that ran out its 30 s still faulted. Its budget is now over an hour.
That matters because the floor is read by a plain load. Cranelift keeps it in the loop, since each turn stores the fuel to the same memory, but only the test would tell if a later release did not.

## What did not help, or was not built

| Idea | Result |
|---|---|
| An interpreter copies its fuel to the panel only before calls, returns and checks, and marks the card of a store's base address | 0.99 and 0.98 on Lanternfall. We had estimated 1.2 to 1.5 times for such a pair. The stores are on no chain of dependence. A trap could go partly uncharged, so it is kept only as [a patch](fuel-floor-interpreters.patch) |
| Rows read and written in place | Not built. The copies are 1% of the instructions, and the view actor needs the old and new rows whether or not undo does. The rest of the gain would be unpacking in the module, which takes a new SDK, and a second memory that the module can address |
| Repeating timers that rewrite no index | Not built. It can gain 3.7% at most, and modules, SQL, snapshots and audits all read that index |
| No reading of the clock for each input | Not built. About 3% of a transfer and under 1% of an action, and the scheduler would no longer know whose call was slow |

## Where that leaves it

**An action in Rust gained nothing here,** and 5.9 µs is missed. With [a guiding profile](guided-build.md) the thread took 8.2 µs with 20,000 players, while the host stole a tenth of the time.
There, lookups were about 14% of its samples, copying 7, fetching ahead 6, updates 5, entering imports 4, and no other function over 5. Lookups wait mostly for a leaf's tags and for the entry's key, so trails miss them often.
A cluster made 248,000 transfers a second in TypeScript with no refusal, at 3.9 µs, in one run with 2% stolen. So 330,000 is missed too.
`large-world` ran only at 2 GB, overloaded by 9,000 players on 16 shared cores. It had no wrong answer, started from cold in 8.3 s, and replayed 159,000 actions a second.
The example takes 4.1 µs on the machine where a node took 7.4. We think that most of the difference is a busy sibling thread and a shared cache, which only cores of its own can cure.
