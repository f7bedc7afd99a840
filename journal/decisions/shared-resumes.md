# A feed is resumed once for those who come back together

## The problem

A resume took 0.9 ms of jobs for each player of a fleet, and a lost zone has 83,000 players. The aim was 0.2.

We paused a node of a world of 900 players, and sampled the jobs of the other two. 966 views were resumed, at 0.58 ms each.

| µs for a view of 49 queries | |
|---|---|
| Searching the history | 100 |
| Building its indexes | 95 |
| Opening a feed of the client's own for each query, and dropping them | 130 |
| Following the changes through those | 90 |
| Anchors, the rows that joins link to, and checking plans | 100 |
| The rest | 65 |

All but the indexes is done again for each player, though neighbours share 45 of those queries.

## The options

| Option | |
|---|---|
| Resume everyone from the earliest position | Wrong. A row that changed and changed back would get no operation, and a client that stopped in between would keep its middle form |
| The same, with a `Put` or `Remove` for every row that was touched | Right for plain tables, but more bytes, callbacks for rows that did not change, and nothing for joins or events |
| Share between those with the same position | Players stop at whichever update they had last, so few have the same |
| **Share over every position up to the feed's next change** | Chosen. The search already finds each change that could matter, so the first of them bounds the answer |
| Keep answers from one round for the next | Not built. They would have to follow their feeds, whose ids are used again |

A round is sorted by position, and its jobs share a table of answers. A query that no change could matter to opens no feed. A query with a subquery, a limit or totals
is shared only at the very same position.

## What it gains

The same trial then took **0.45 ms** for each of 929 views, of which 0.08 was building indexes. That is one run against one, on a busy machine, and the clients' rules for moving changed in between.
So the aim of 0.2 is missed. A view whose feeds are all shared should cost less than that, so few can have been. We suspect that rounds stay small when only 450 players move at once, and did not count them.
Keeping answers from one round for the next is the design to try.

## What is left

- Rounds grow only while jobs are busy. So sharing helps most when it is needed most, and little in a world of eight players on an idle node.
- A segment's index covers all of it, even the changes from before anyone left.
- The view actor opens 49 feeds for each player, and the gateway plans them. Neither is in these figures.

## A second reading

Nothing broke. A feed is one planned query with its viewer's rule folded in, so only players with the same rows share an answer. The table lasts for one round, whose feeds are all open when it begins, so a feed's id means one query.
An event's stamp is its position, and so events that different players' searches found still merge in order. The generated test of sharing, which has joins and rules, held for seeds 5000 to 5999.
