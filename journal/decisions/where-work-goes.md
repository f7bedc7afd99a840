# Saying where a call's work goes

## The problem

A studio could see which reducer was slow, and not why. A call that ran out of budget named no function or line, and modules were stripped.

## Where a call stopped

A failure's message is in a receipt, and so is hashed. Whatever it says must be the same on every machine and in every later release.

| Option | Verdict |
|---|---|
| The runtime's backtrace, in the message | Its offsets come from the compiler's tables. A release that merged two traps would change old hashes |
| The same, in a log line, which is not hashed | Safe, but the caller, the failed timer and the unit test would still not be told |
| A shadow stack that the rewriting pass keeps | Whole stacks, for a store and a cache line at every call |
| **One word of the panel, set before each call that the author's code makes, and where a loop stops** | Chosen. It is plain WebAssembly. It costs one store of a constant for each of those calls, and no fuel. |

Callgrind counted the instructions within `World::apply` in the example `replay 0 500 50000`, with one binary: 1,324.6 million with Lanternfall's table, and 1,312.0 million with its section renamed.
So the stores add 1.0%. The earlier Lanternfall, which has no debug information, stalls or log lines, takes 1,304.4 million.

The word gives the innermost of the author's frames, with those that it was inlined into. It does not give callers that were not inlined.

Names alone would say little, since a reducer and most of its helpers are inlined into one closure. So the builder reads DWARF's lines with `addr2line`, keeps only the author's files, and drops the rest.
Lanternfall's table is 8.8 kB of its 222.

A script's frames are in the engine's memory, which is intact after a trap. So the host calls the engine once more to read them, with at most the call's own budget, and at most 0.5 ms.
Without the first bound, a hostile interpreter's timers of 1 µs could each take 500.

## The flame graph

| Option | Verdict |
|---|---|
| Sample by the clock | Calls of a few microseconds need millions of runs, and the result is not in the budget's unit |
| A second rewriting, which calls the host at intervals | A second pass to keep equal to the first, and the engine would have to be entered in the middle of a call |
| **Run the call again with less fuel, see where it stops, and roll it back** | Chosen. It is the failure's own mechanism, serves both languages, and gives the same graph everywhere |

A reducer's first call gets 256 samples. A later one gets as many as its share of that reducer's work so far, and at least one, so a rare slow call is drawn in detail. Each call is then run at least three times. The demo's 47,579 calls took 1.1 s to draw, and 0.3 s to replay plainly.
The replay still checks the logged hashes, so a sample that left a trace would be found. Here the callers come from the runtime's backtrace, since no outcome depends on them.
A stop is noticed at the next function, loop or import, so straight code is charged to the line of that.

`inferno` is the usual library for drawing, but its licence is the CDDL, which `deny.toml` does not allow. `d3-flame-graph` is under Apache-2.0, and with D3 and the licences adds 84 kB to the page.
