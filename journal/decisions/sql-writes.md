# An administrator's SQL writes

## The problem

Support staff could mend a row only by exporting and importing it, and could not delete one. An import checks that the row is unchanged, so it keeps failing on the row of someone who is playing.

## Options

| What is logged | For | Against |
|---|---|---|
| The text | The least code, and every condition of a query | The parser, the planner and its budgets become the log's format. A better plan would change which old statements ran out of budget |
| Rows that the gateway found, each to be written if unchanged | The world needs nothing new | `gold = gold + 5` starves on a busy row, and rows that come to match are missed |
| **A plan: an index's ranges, and expressions** | It is serializable, and only one small file is frozen | Conditions are evaluated in a second place, without `LIKE` or subqueries |

Only the last was built. People try a `WHERE` in a `SELECT` first, so the two must agree. A test compares them on 2,352 conditions, with nulls, NaN and numbers out of range.

## Figures

The whole command, on three local nodes of a development build, on a busy machine. One run each, so they are rough.

| Statement | 1,000 rows | 500,000 rows |
|---|---|---|
| `UPDATE` by key | 49 ms | 48 ms |
| `DELETE` that scans and finds nothing | 32 ms | 303 ms |
| `SELECT COUNT(*)` with the same condition | 31 ms | 333 ms |
| `UPDATE` of up to 99,999 rows | 56 ms | 599 ms |

A scan costs what a query's does, but it holds the world's thread, so it is bounded. This is not the path of an action, and we did not tune it.

## PostgreSQL

Drivers open a transaction unasked, and their users expect `ROLLBACK` to undo. We could hold statements until `COMMIT`, but each must report its count at once. So a write after `BEGIN` is refused.
`READ ONLY` had been ignored as harmless, and now had to be honoured.

## Reports

The same expressions gave administrators arithmetic, `AVG`, `DISTINCT` and `HAVING`. They run above the ordinary plan, and only when the ordinary grammar has refused the text, so players' queries and live ones are untouched.

## A second reading

- `BEGIN ISOLATION LEVEL SERIALIZABLE; DELETE …; ROLLBACK;`, piped to `psql`, emptied the table. The `BEGIN` was refused, so the session was in no transaction, and `psql` went on. A refused `BEGIN` now bars writes too, until a `ROLLBACK` or a `COMMIT`.
- `UPDATE item SET id = id - 1` turned ids 1, 2 and 3 into 4, 1 and 2. A moved row is inserted again, and the store took its 0 as a request for the next number. That is now refused.
- Through a failover, a publish, a paused primary and a killed one, 1,685 keyed and 1,639 keyless increments each counted once.

Two of the simulator's checks were changed after seeds had failed, and in both the check had been wrong. One held that the hash changes only if a reducer succeeds. It now exempts a write only if the model says that it has
just written some rows, which are still compared with the model's. The other expected a repeated keyless write to be told `unknown`, and now demands its first outcome, which is more.
To try them we broke the world in three ways, and each failed within 18 seeds of the bank: keeping half of a refused request, and keeping no receipt for a keyed write or for a keyless one.

## Patterns and subqueries

"Delete the items of every player named `bot%`" was the first request that the plan could not express. A plan now holds patterns, and subqueries of one table each, which the world runs inside the transaction.
Running them on the gateway and logging their results would have been less code, but not serializable. Reports have since moved to [one grammar](analysts.md).
