# Cheap top lists, counts and ranks

## The problem

[A market and a quiz](../runs/two-fresh-games.md) each filled a view thread with one kind of query. A sale takes the cheapest row, so 750 sales a second disturb about 5,000 top lists, and each read and sorted 1,500 rows.
A score lies in the range of half of all players' ranks, and each of those looked its row up.

## The roofline

A list that loses a row needs one more: about ten index entries and rows when a tenth of them match, or 5 µs. A score changes the rank of those whom it overtakes, 2 to 7% of the players here, and each of those must be told.

## What was done, in order

The games ran for 10 s on three nodes and 16 cores of a machine with no idle core, once each. So only the view thread's share of a core says much, and refusals are an upper bound.
Microseconds are from `examples/matching` on the same machine, where a repeat can differ by half.

| Change | Market, 3,000 players | Quiz, 5,000 players |
|---|---|---|
| None | 100%; 76% of calls refused | 4,959 closed |
| An index that gives the order is tried first; a count ignores patches; [lanes by measured time](dividing-views.md) | 66 to 83%, and two lanes; 54% refused | 13%; none closed |
| A list's end slides; one tree for ranges and boxes; a count gets no patches, and reads only index entries | Without an index for its count, 66 to 77%; 68% refused | 10 to 12%. A score under 3,000 ranks went from 830 to 316 µs |
| Totals are added up once, by the load | The same, 44 to 49%, and no lane; 3% refused | 7% |
| An index may give only the start of the order; the prompt lane reads at most 64,000 rows for a batch | With either of the other two sets of indexes, 39 to 44%; none refused in three runs | |

On a quiet machine, before that last change, the first market had no refusal, a reply p99 of 61 ms and a thread 52% busy. The quiz had none, 75 ms and 11%. Their players ran in Node.js, whose own delays are in those times.

- **The order's index.** With no statistics, the planner cannot know whether `(category, price)` or `(category, level)` will do better. So the first is read until it has cost a third of the second, whose entries are counted meanwhile.
  Then the second is read after all. The worst case is 1.5 times the old plan, and is not charged for.
- **Sliding.** A full list has exactly its limit of rows, so the changes alone say how many it is short, and only those are read. If none, nothing is. It is for lists with no subquery and an index for their order.
- **Totals.** A feed counts its changes from when it is opened, and the load supplies what they start from. Later watchers read no row, and a move between lanes carries the totals along.
- **One tree.** `iset`'s iterator took about 100 ns for each range that it found, and was a quarter of a rank's time. `rstar`'s insertion was over half of moving a box.
  Ours keeps boxes in a fixed order, so a change is one descent. Its search of boxes is no quicker than `rstar`'s was.
  Those shares are from profiles of the libraries. The tree was never timed by itself: 830 to 316 µs is for all the changes in its row. A test compares it with a plain list.

## Wrong guesses

- **That the right index would be enough.** It made a list ten times cheaper, and 5,000 a second still filled the thread.
- **That sliding would then end it.** The rest was the count beside each list. Its first change read all the rows again, in the middle of a batch, and so did every move between lanes. So dividing added load.
- **That `(category, price, level)` gives the order of prices.** It does for a one-off query, so `EXPLAIN` said so. A live list breaks ties by its primary key, and did not use it: 20% of calls were still refused on the quiet machine.
  Lanes did not save that run, though cores were idle. We think that one batch bound every new list, and so lowered the bound on rows, but did not measure that by itself.
- **That counting by entries worked for ranks.** Its test had two conditions. With one, the filter and its region were spelled differently, and every row was read.

## What is left

A slide takes about 50 µs, ten times the roofline. Nearly all of it is making a new plain query, with its plans, anchors and trigger. Moving one anchor in place would save that.
A score still tests every rank that it lies in, though it sends only to those that it passes. A count with no index for its conditions reads every row once, for its first watcher.
