# Live queries: finding who cares about a change

## The problem

A busy world makes about 75,000 row changes a second, and we want room for 250,000. Its players hold
tens of thousands of distinct live queries. Matching runs on the world's own thread, because joins
need the tables as they are just after the batch, so it has about a microsecond for each change.

Figures are from `cargo run --release -p reprise-query --example matching`: 10,000 players with 31
queries each (three for each of nine chunks, one of them a join, and four on their own rows), which
is 45,292 distinct feeds. Each is the range of three runs on a busy 32-core machine (load 30 to 45).

## Matching

Every condition on a column becomes a set of value ranges, and a filter becomes a few *anchors*: a
hash of the columns that it pins, plus a range on at most one more. Exact anchors go in a hash table
and ranged ones in an interval tree (`iset`). An anchor may cover too much, and the filter has the
last word, so a poor anchor is slow and never wrong. For comparison we switched anchors off, which
tries each of a table's feeds on each change.

| µs for each change | By anchor | Trying each feed |
|---|---|---|
| 45,292 feeds, batches of 3 changes | 0.87 to 0.94 | 215 to 289 |
| batches of 150 | 0.67 to 0.71 | 211 to 250 |
| batches of 3,000 | 0.75 to 0.86 | 196 to 206 |
| 10,000 overlapping ranges, batches of 150 | 0.49 to 0.51 | 86 to 90 |

That includes merging and encoding. At 75,000 changes a second it is 5% of the thread, against 16
cores. Planning a query takes 3.3 to 3.6 µs, loading a chunk 1.3 µs and opening a feed about 0.3 µs.

We thought of a grid of power-of-two cells for ranges, which would have needed only the hash table.
We did not build it: `expires > T` fills the top cell, so such queries would all be tried each time.

## Joins keep no state

"Avatars whose location is in chunk 5" could keep a count of partners for each row of each feed. But
that is memory in proportion to all the views, and it must be built when a feed opens, on the
world's thread, however large the view. Instead we rebuild each join value's partners as they were
from the tables and the batch's changes, once for all feeds. Both sides changing at once, and joins
that are not one-to-one, then need no special case. A partner that changed only in columns that no
filter reads is skipped, and that is nearly every move.

## Resuming is advancing

A resume is one long batch for one client's queries, so it runs the same code. The question is how
to avoid reading all recent changes. Keeping an index current would tax every change for something
that happens at a failover. So recording is a copy (0.1 to 0.45 µs), and the first client to resume
sorts the history by the anchors that it needs; those after it reuse that.

| One player, 31 queries | By lazy index | Reading each query's whole table |
|---|---|---|
| 150,000 changes back (2 s), the first to ask | 15 to 37 ms | 211 to 245 ms |
| 150,000 changes back, the others | 0.25 to 0.31 ms | 126 to 139 ms |
| 37,500 changes back | 0.11 to 0.12 ms | 28 to 31 ms |

The right-hand column is the same code with indexes off, which is worse than a scan written for the
purpose would be. Those 150,000 changes take 17 MB with their indexes.

**Resuming is slower than reloading**, which we had not expected: 31 small loads take 40 µs. What it
buys is the events in between, and sending only what changed in a view that is large and mostly
still. A node's 1,700 players, half a second behind, cost the thread about 0.2 s in all. Under real
load it was more, and resumes have since moved to other threads (`failover.md`).

## What a hostile player can do

The plan was to ration only the queries that have no anchor. Going through the code as an attacker
showed that this is not enough:

- **`x > -1 AND y < x` has an anchor** that covers every row, and may match none. No test of the
  text can tell it from a narrow query, so we count comparisons that lead to nothing, and end the
  worst feeds when there are too many for the changes seen.
- **A join on a column that 5,000 rows share** reads them all for each change. Joins earn rows to
  read from changes, and the feeds of one that runs out are ended.
- **A list of 1,000 values beside 32 alternatives** could multiply to 32,000 anchors. Alternatives are
  now blurred together past a fixed size.

An ended feed is reported to its watchers; it never just goes quiet. What remains: a player can use
up a table's ration of unanchored queries, and so deny them to others, and the count of idle
comparisons is checked between batches, so one batch can be slow before the culprits go.

## How we know that it is right

Generated schemas, rules, transactions and queries are checked against an evaluator that tries every
combination of rows. They passed the first time, which proves little by itself, so we switched on
each of the three planted bugs. Each was caught by seed 0 or 1.
