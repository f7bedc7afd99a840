# Keeping a subquery's values, and a limit's rows

*This describes [work that was never released](unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

## The problem

Two games were written naively against the SDK, by someone who had not read the engine. Their answers were right, and both fell off a cliff.

- **Fog** is a strategy game. Each player has ten units, which a timer moves every second. Units and shots are visible by `cell IN (SELECT cell FROM sight WHERE player = :caller)`,
  which is about 60 cells, and land by the same of `explored`, which only grows. At 5,000 players that is 290,000 writes a second. `rebind` took 71% of the view thread, since each
  new cell resolved, hashed, planned and anchored the whole set again. A player who had explored 1,025 cells was refused their whole view for ever.
- **Hub** has friends, mail, guilds and 100,000 lines of chat, visible by membership. The last 50 lines of all one's channels read and sorted all history (`read_first`, 95%), whatever the indexes.
  Ordered by a column with no index, each new line read history twice. The names of the last 50 authors were bound afresh for each line and each player.

Two remedies then failed. The view thread was full while its lanes idled, and thousands of players were moved between three nodes that were equally full.

The rule that was missing: **a change costs what it changes.** [Resolving to constants](derived-queries.md) costs what the query has.

## The roofline

A value that enters a set needs three hash insertions and one seek, about 1 µs with their cache misses, and then its rows. A row that enters a top 50 needs six comparisons and no read.
The first 50 of k ordered ranges need k seeks and 50 rows.

## Options

Only the last was built, so the others have reasons and no numbers.

1. **A plain feed for each value,** as if the player watched each cell. Neighbours would share them. But a feed is 3 KiB, a row that moves between two of one's cells becomes a removal and an
   insertion to be merged again, and events would lose their order.
2. **Treat `IN` as a live join,** which needs no state. A join reads the partners of each changed row, so it needs an index on `sight.cell`, which the game lacks. It also cannot have events, an `OR`, or most rules.
3. **Patch the plain query's list in place.** That query is the key by which feeds are shared, and it is sealed, so each change would still hash all of it.
4. **Leave the costly part unresolved,** and let the feed that a query comes to keep state for just that part. Sharing, named columns, totals, resuming and lanes stay as they were,
   since the state can be read from the tables at any position.

## What was built, and what each part gains

- **Sets.** One `IN` whose subquery finds 16 values or more counts that subquery's rows by value. A changed row finds its feeds by its value. Shorter lists are still resolved,
  since a party's members then share one feed, and a zone's players one gate. A set costs about 350 bytes a value, out of its watcher's memory, and the limit of 1,024 is gone.
- **Lists.** A limit keeps the order and the keys of its rows, and up to 32 that were pushed out. It replaces [sliding](cheap-lists-and-counts.md), which needed an index and no subquery
  ([its code](kept-sets-and-lists-sliding.patch)). A line of chat now binds nothing afresh.
- **A set on a set, or on a list,** for the owners of the units that one sees, and the authors of the last 50 lines.
- **Merged ranges.** The ranges of an `IN` or an `OR` that are each in order go through a heap, in one-off queries too.
- **A thread's allowance** grew by 5 µs for each change, to 1.45 s in each second of Fog. It now stops at three quarters of a thread, or half of that if the thread is late. Below 0.5 µs a change
  no one moves, since each lane would repeat that work.
- **Invitations.** A copy counted as having room until it had been slow for a whole round, so whichever of three was last to get there took the others' players. Now a copy that has had a
  queue in the last 2 s relieves no one, and one that was slow does not take its players straight back.

These are single runs of ten seconds, with three nodes and the generator on 16 cores that builds were also using. Latency is noisy there. "Views" is the share of a core that the view thread took.

| Case | Before | After | By |
|---|---|---|---|
| Fog, 5,000 | 62% of calls refused, 7,682 disconnections, median 137 ms, views 81% | None refused or disconnected, 7 ms, views 47%. In an earlier run with no idle core, 1.2% were refused | Sets |
| Fog, three players with over 1,089 cells | Never had a view | All had one | Sets |
| Fog, 2,000, with owners' names, a join and a count | 5.5 cores, 527 moved, median 31 ms, views 65% | 3.5 cores, none moved, 5 ms, views 45% | Sets |
| The same | That | 3.0 cores, 4 ms, views 32% | A set on a set |
| Hub, 2,000, all channels | 10.7 cores, median 1,166 ms, a load 473 ms, 499 loads refused | 2.5 cores, 5 ms, a load 3 ms, none refused | Merging for the loads; lists |
| Hub, 2,000, no index for the order | 10.6 cores, median 5,555 ms, 437 moved | 3.7 cores, 12 ms; 64 moved, and none in an earlier run | Lists |
| Hub, 5,000, block lists and names | 6.0 cores, 10% refused, 1,185 disconnections, six lanes | 3.4 cores, none refused or disconnected, five lanes | Lists |
| The same | That | 3.1 cores, idle lanes, 2 disconnections. The generator is full in both | A set on a list |
| The earlier market, 3,000 | Views 47% | Views 27% | Lists, against sliding |

The allowance and the invitations have unit tests and **no figure of their own**: they went in together with the sets, after which Fog no longer filled a thread.

## Wrong guesses

- **That lifting the limit was one line.** Past 2,048 values the planner blurred `owner = :caller OR cell IN (…)` into a read of the whole table, and past 1,024 it dropped an index's second column.
  A long list is now charged for when it is found, and then spared both.
- **That a set could pay for everything that tests it.** Anyone could then have tested 200 columns against a public set, until it was too large for its honest watchers. Each column's users now pay for theirs.
- **That a limit inside a subquery was rare enough to leave.** With lists alone, binding afresh was still 49% of Hub's view thread.

## How we know that it is right

The generated tests and the simulator mostly keep even the shortest lists, with few spare rows or none. Of 200 seeds of the random workload, 45 had a value enter or leave a set, 17 a nested set,
20 refilled a list, and 23 merged ranges. `stories/long_lists.rs` holds the counted work equal at 50 values and at 20,000, and compares long sets and lists with fresh queries through 1,500 random batches.
Its six tests of cost and size fail on the earlier code. Two bugs are planted, `set-misses-unchanged-rows` and `list-outgrows-its-limit`. The simulator has yet to hunt them.

A second reading added `stories/kept_model.rs`, whose model has no rules and no indexes. Its random queries have ties, nulls, mixed directions and three levels, and in half of its games feeds are given up on in mid-batch.
In 600 seeds it found no wrong view, and it finds both planted bugs at its first. In 6,000 loads, hidden rows did not change the rows that were charged. For 500 queries, what a new hidden row held did not change the cost of following.

Lifting the limit of 1,024, like moving joins to lanes, took away a real-node test of VIEW-16. A new one closes a view of 1,000 top lists on every copy, and sees it return.
Its first form had 1,000 counts of 20,000 rows, and that view was not back after two minutes. It is charged 2,500,000 rows to load, and a player may read 2,000,000.

## What is left

- **Still resolved again at each change:** a second long subquery, `NOT IN`, a subquery of a true join or of a query with a limit, a third level, and a nested or limited one for events.
  So is a viewer's own subquery on a table whose rule tests its rows, since a hidden row must not find a feed by values that the viewer chose.
- **A load with no index for its order** still reads all history, for each player: 689 ms at the median, with 568 loads refused before they succeeded, and calls at a p99 of 1.2 s. It could take the keys of a list that is kept.
- A box that follows a row, under a long set, reads the set at each step. So does a resume, and a change of lanes.
- Totals and limits may read 250,000 rows to load, which bounds their sets before memory does.
- In Fog, sets are now 40% of the view thread and the mirror of its tables 37%. Its timers ran 14 to 23% fewer steps than the generator expected at 5,000 players, and all of them at 2,000. We did not find out why.
