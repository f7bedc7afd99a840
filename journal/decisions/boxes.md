# Boxes

## The problem

A game without chunks gives each player a box in `x` and `y` that no other shares. A query was found by one range only, so
each move was tried on every box in its strip of the map, and with 7,500 players that took over half of the world's thread.

Figures are from `matching 7500 boxes` and `matching 7500 following`, in `crates/query/examples`. Seven players in ten are in
twenty towns of Zipf's sizes, and a box holds about 28 players on average. Each is the range of three runs on a machine of eight
cores that others were loading.

## Finding the boxes that hold a row

An anchor may now have two ranges, and those that do are kept in an R-tree (`rstar`).

| µs for each move | |
|---|---|
| By one range | 182 to 221 |
| By two, in an R-tree | 5 to 11 |

The second also tests a box from four numbers kept beside the feed, in place of following pointers to its filter; we did not
time the two changes apart. We did not build a grid of cells. It has cheaper updates, but needs a cell size, and boxes of many
sizes, crowded towns and floats each defeat a fixed one.

The tree takes floats, and our ranks are 64-bit, with small signed numbers near 2^63, where a float cannot tell neighbours apart.
So each tree measures from the corner of its first box. That needs no knowledge of the column's type.

## Moving a box

| µs for each move of a box | Node's time | Bytes for the mover |
|---|---|---|
| A new query, read by an index on `x` | 29 to 55 | 819 |
| A new query, read by an index on `(x, y)` whose entries are tested before any row is read | 19 to 24 | 819 |
| A box that [follows a row](derived-queries.md), including the 5 to 11 for the move itself | 58 to 60 | About 9 |

**Our wrong guess** was that following would also be the quickest, since it reads only the strips that differ. At 28 rows a box the
rows are not what costs: it is resolving four subqueries, planning two differences, and replacing the box in the tree. A profile is
flat, with no function over 8%. What following buys is the bytes, no round trip, a view that moves in the same transaction as the
player, and a cost that does not grow with the box. A client that changes its view to another box is still sent all of the new one.
Sending it only the difference needs a change to the protocol, which we have not made.

## In reducers

`within` walks the entries of an index on `(x, y)`, and reads only the rows inside the box. On a sparse map nearly every `x` is
different, so there is nothing to skip, and an entry costs 15 ns against 210 for a row. On a map of tiles each `x` has thousands of
entries, so after 20 misses with the same `x` it seeks past them; 20 entries are priced as one seek, so it never pays much more than
twice the better choice. Both follow from the keys alone, so every copy charges alike. The price of an entry is half again that of a
step of a scan, and was not measured separately.

A count walks entries too. Counts kept in the tree's branches would make it logarithmic, but every write would pay for them.

An older binary cannot load a module that imports these calls, or parse a rule with a subquery. So a gateway refuses to publish one
until the directory's revision shows that every node can run it.
