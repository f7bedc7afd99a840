# Running a sample early when a row is hidden

## The problem

A query with `EVERY` kept a row that its rule had come to hide until its next run, which may be an hour away ([K8-13](../bugs/queries/K8-13-hidden-row-stays-in-a-sample.md)).
But a game chooses a long gap to save work, and when a sample comes must tell a player nothing about rows that they cannot see.

## The design

A series that reads a table under a rule, and whose gap is over a second, is *checked* each second. A check goes only as far as it must.

1. The view actor notes when each such table last had a change that could take a row from anyone: a deletion, or a change to a column or a table that its rule names. If there has been none, that is all.
2. A job resumes `SELECT * FROM` that table, as the player, over the history since the last check. If that removes no row, that is all.
3. Otherwise the query is run. So it is if the history has been forgotten, as for a view that has just been resumed, or if the resume would read 1,024 rows more than the run does.

The second step is the search that any resumed view makes, so its cost tells nothing new. It is charged to the player as a run is.

## Options

None was timed.

| Option | Why not |
|---|---|
| Run every such query each second | `EVERY 60 S` would cost sixty times what its author chose, in any game with rules |
| Stop at the first step | Among 5,000 players someone joins a party every second, so that is the same. It would also tell everyone when a hidden row changed hands |
| Follow each player's visible rows with a feed | That is matching for every change, which is what a rate is there to avoid |
| Leave deleted rows out | A live view does not say whether a ship was sunk or cloaked. An early sample would |

## What it costs

Each such series is in a round every second, and the view actor reads each batch once more for each table with a rule, once any check has been asked for.
Where a player loses sight of rows all the time, as under fog of war, their query runs each second whatever its gap. The check does not ask whether the lost row was in the result.

## Left

The simulator's gaps are all under a second, so it makes no checks. With a check every 25 ms instead, 360 seeds passed, and seven of them ran a sample early.

In a table so busy that the second step gives up, an early sample shows that *someone* may have lost a row in that second.
