# A fleet's memory

## The problem

Half a fleet had 9.5 GB resident for 1.7 GB of rows. The floor is the rows and 60 MB a node, or 2.4 GB. [The patch](fleet-switches.patch) has the sampling allocator that gave this, one run each:

| GB | Before | With a first form of the changes to history, and small pages |
|---|---|---|
| Leaves, with the mirrors' | 1.8 | 1.9 |
| History for resuming | 2.6 | 0.9 |
| Logs, and a module for each copy | 0.6 | 0.5 |
| Room for changes, left from loading | 0.26 | 0.26 |
| All else that is live | 0.4 | 0.4 |
| Not live: the allocator's, code and instances | 3.8 | 2.4 |
| Resident | 9.5 | 6.4 |

## What changed

- **History.** Each of three copies kept as much as the world weighs, in segments that doubled as they grew. mimalloc has a page of 4 MB for each such size and thread.
  Now a small history has segments of at most 64 KiB, a replaced row is kept as its difference from the next, and a node that batches keeps an eighth of the world's weight beyond the last 3 s.
  The three were measured only together. The price is that a client who is away for longer is sooner sent its rows again.
- **Room for changes** is freed after a large transaction, and not merely cut down.

Half a fleet now has 5.8 GB, and the whole 11.6, against a target of 8. Huge pages everywhere took the half from 9.4 GB to 14.4.
A *dense* heap, which makes huge pages of only the stretches that are nearly full, was built and [dropped](fleet-account.md).

One test of the history had passed only because the history that it compares with wasted half its room. Unfilled room now comes out of the spare part, which is the rule that the test states.

Not built: keeping no history of tables that no player may read. It would save about 0.6 GB here, but an owner's views of those tables would reload after a failover.

## The eighth was withdrawn

A second reader took out the rule that a batching node keeps an eighth. A client of the last release cannot vouch for its rows, so a reload loses its events too, and it would have reloaded after an absence a fraction as long.
**The figures above were taken with that rule, and have not been taken again.** Without it a history goes on growing for longer, so a long run takes more memory.

An abridged row now counts as whole. Otherwise the first client to resume would double the history's size, and the next would find half of it gone. So a history reaches as far back as before, in as little as half the memory.

## What deletion gives back

Three nodes were given 40 worlds of 4.8 MB, which were then deleted, twice over. Resident MB of each node:

| Empty | Loaded | 3 s after deletion | 13 s after | Loaded again | 13 s after |
|---|---|---|---|---|---|
| 44, 44, 45 | 676, 656, 651 | 325, 262, 375 | 119, 109, 158 | 643, 577, 674 | 135, 128, 162 |
