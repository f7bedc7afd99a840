# Running a sample early when a row is hidden

## The problem

A query with `EVERY` kept a row that its rule had come to hide until its next run, which may be an hour away ([K8-13](../bugs/queries/K8-13-hidden-row-stays-in-a-sample.md)).
But a game chooses a long gap to save work, and when a sample comes must tell a player nothing about rows that they cannot see.

## The design

A series that reads a table under a rule, and whose gap is over a second, is *checked* each second. A check goes only as far as it must.

1. If none of its tables has changed, that is all.
2. A job resumes `SELECT * FROM` that table, as the player, over the history since the last check. If that removes no row, that is all.
3. Otherwise the query is run. So it is if the history has been forgotten, as for a view that has just been resumed, or if the resume would read 1,024 rows more than the run does.

The second step is the search that any resumed view makes, so its cost tells nothing new. It is charged to the player as a run is.
After an early run there is no check for five seconds, or for a second for each 4,000 rows that it read. So those runs take at most a hundredth of the allowance each.

## Options

None was timed.

| Option | Why not |
|---|---|
| Run every such query each second | `EVERY 60 S` would cost sixty times what its author chose, in any game with rules |
| Run it whenever a row is deleted, or a column or a table that its rule names changes | Among 5,000 players someone joins a party every second, so that is the same. It would also tell everyone when a hidden row changed hands |
| Follow each player's visible rows with a feed | That is matching for every change, which is what a rate is there to avoid |
| Leave deleted rows out | A live view does not say whether a ship was sunk or cloaked. An early sample would |

## Two wrong guesses

The first version had no rest after an early run. Two sales a second then ran a player's eight hourly reports every second, and starved their quick samples ([B9931](../bugs/queries/B9931-slow-reports-run-every-second.md)).

Its first step also asked whether any change could have taken a row from anyone, which spared busy tables. But where the second step gave up, an early sample then showed that very fact ([B9932](../bugs/queries/B9932-early-sample-tells-of-hidden-rows.md)).

## What it costs

Each such series is in a round every second, and is checked if its tables have changed.
Where a player loses sight of rows all the time, or sees over a thousand changes a second, their query runs every five seconds whatever its gap, or less often if it is costly.

## Left

The check does not ask whether the lost row was in the result. So one that was not can make a row that was wait out the rest.

The simulator's gaps are all under a second, so it makes no checks. With a check every 25 ms instead, 360 seeds passed, and seven of them ran a sample early.
