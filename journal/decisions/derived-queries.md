# Subqueries, limits and totals, kept live

## The problem

A game written as a new user would write it could not show a row to a party, since a visibility rule could
look only at the row itself. It also could not keep a leaderboard or a count live, and a box around a player
had to be asked for again at every step. Four features were wanted, and the engine for live queries had one
idea that we did not want to lose: a feed keeps no rows.

## Options

We built only the third, so the first two have reasons and no numbers.

1. **A rule as one more join.** A live query already follows one join. But a rule on each side of a query's
   own join makes four tables, `owner = :caller OR …` is not a join at all, and events cannot be joined. It does
   nothing for limits or boxes.
2. **General incremental view maintenance,** with operators that keep state, as differential dataflow has. It
   does everything, but each viewer's operators must be filled on opening and hold memory in proportion to the
   view, and a client could resume only from state that the new node does not have.
3. **Resolve the query to constants, and notice when they change.** A subquery that cannot name the outer row
   stands, for one viewer at one moment, for a few values. `party IN (SELECT …)` is `party IN (7)`. A top 100 is
   "at least as good as the hundredth row", which is a condition on the columns of the order. A box around an
   avatar is a box.

## What was built

A *plain* query is what the engine had before. Any other is *derived*, and its feed passes on the operations of the
plain query that it comes to. All the members of a party come to the same one, so it is matched and encoded once.
What was read to resolve it is kept as *triggers*, which are found from a change by the same anchors as feeds are.
When one fires, the query is resolved again, and for that batch the feed gets the difference: the changed rows,
each judged by the old query before and the new one after, and the unchanged rows in `new AND NOT old` and
`old AND NOT new`, which the planner reads by index. Named columns and totals are made from those operations last.

Three things were harder than they looked.

- **Events need their own moment.** Rows need only the two ends of a batch. But a player who joins and leaves within
  a batch is owed the chat in between, and one who joins at its end must not get what came before. So changes and events
  now travel in one order, and an event is judged by the tables as its transaction left them. To read those, we read
  the present rows and undo the changes since. That same undoing gives a resume its starting point, and lets a feed be
  opened without reading a table.
- **Our first plan leaked.** It was to advance the old plain query over the batch, and then append the difference. That
  sends a player who has left a party the new values of its rows, just before removing them. It was caught on paper.
- **Ties.** A new leaderboard has everyone on 0 points. The bound is then `points > 0 OR points = 0 AND id >= 7`, and
  reading it by the index on `points` would walk every tie. An index entry ends with the primary key, so the planner now
  lets a range go on into that. A test holds the cost equal at 100 rows and at 10,000.

To resume a top 100 we need its rows at an earlier position, and the hundredth may since have been overtaken by any
number. Reading every change since would fail on a busy table. So we take the present first 100 and undo their changes,
then the first 200, until 100 are left.

## Figures

From `matching PLAYERS SHAPE`, in `crates/query/examples`. Each is the range of three runs on a machine of eight cores
that others were loading.

| Shape | µs |
|---|---|
| `leaderboard`: a change, under a top 100 of 10,000 rows, in batches of 150 | 1.3 to 1.8 |
| The same of 1,000,000 rows | 1.2 to 2.0 |
| `guild`: one joining, when each of 100 members watches a list of the others | 760 to 790 |
| The same with 1,000 members | 25,000 to 28,000 |
| A change on the busy world's plain queries, before this work | 0.64 to 0.86 |
| The same, after | 0.53 to 0.87 |

**The guild is the weak case.** Its list is read once for all members, but each member's query still hashes and
compares 1,000 values. A rule on the guild's number has one value for each viewer and none of this cost, so the documents
say to prefer it, and a subquery may find 1,024 values at most. Sharing the inner subquery as a feed of its own would mend it.
The allowance for idle work is a poor guard here. With 1,000 members it is used up by the ninth joining or leaving within a
second, and the feed that is then closed is one innocent member's, which happened to read the list first.

## What a hostile player can do

Resolving reads rows, and a limit that no index serves reads the table for each batch that touches it. That is charged as
a join's reading is. Going through it again as an attacker showed two gaps in the first version. A subquery that another
query had already read was free, though turning its 1,000 values into anchors is not. And culprits are found only between
batches, so a thousand queries could each read 4,096 rows within one. Values and new anchors are now charged, and once the
allowance is overdrawn each query gets 256 rows.

A second reading found more work that cost far more than it was charged:

- A pattern counted as 16 comparisons however long the text was, and went through all its pieces for each character outside
  ASCII. It now works on bytes, at the same cost for each, and is charged by the length of the row.
- Resolving a query again had a fixed charge, though it copies and hashes every listed value. It is now charged by its size.
- Named columns were copied for each feed after the ceiling on a batch's bytes had been applied, and a column that was named 63
  times made a view 63 times as large as what was paid for. The copies now count, and a column may be named once.
- Rows that are sent are not charged, so a thousand queries could each send 4,096 rows whenever one row changed. After a million
  rows in a batch, each gets 256. That much is still free, and a player who reads all that they are sent can repeat it.

## Totals and named columns on the wire

Their rows fit no table of the schema. We considered sending whole rows with the other columns blank, which needs no change
to any client, but two queries that share a row would disagree about it, and a blank looks like a value. A new kind of message
would break programs that match on every kind. So the first operation of such a query describes its rows, and a client that
never asks one sees nothing new.

A total could be sent as increments, with no state on the node. Each of three clients would then have had to add up and
detect overflow. Instead the feed adds up its rows at the first change to them, and keeps the running total. Floats are
refused, since taking a value out again does not restore the sum.

## How we know that it is right

The generated tests now put subqueries in rules and queries, nest them, and add limits, columns, totals and boxes. They
check that no operation is needless, since a needless removal would give away a hidden key. They passed the first time, so
we planted two bugs for the simulator: it caught `subquery-misses-changes` at seed 9, and `event-ignores-membership` at seed 121.
