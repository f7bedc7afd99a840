# A catalog of real tables, and one grammar

## The problem

Two shortcuts had the same fault: each new case needed new code, and whatever had none failed misleadingly.

- A report was parsed by a second grammar once the first had refused it. So a typing mistake in a report was often blamed on an earlier word that was fine.
- `psql`'s questions about tables were known by their first words. Another version of `psql`, SQLAlchemy and JDBC each ask differently.

## One grammar

Every text is now parsed once. What the tree holds decides whether it is an ordinary query, which may be live, or a report. So an error of syntax points at its token, and a player who uses `AVG` is told that only an administrator may.
Reports and writes bind their expressions with the same code.

## The catalog

| Option | Against it |
|---|---|
| More known queries | SQLAlchemy alone builds its queries from the server's version and the caller's arguments |
| Our own engine, over catalog tables | Tools use correlated subqueries, arrays, unions and functions that return sets. Each would become something that we must bound for players' data too |
| Embed SQLite or DataFusion | The first lacks PostgreSQL's arrays and casts, and the second is a very large dependency for a few hundred rows |
| **A small interpreter over `sqlparser`'s whole tree** | A second evaluator, though it never sees a game's rows |

Only the last was built. The tables are made from the schema for each query, and a table's definition is one line of text. Speed hardly matters here, so joins are loops under a budget of steps.
[The deep trees](parsing-sql.md) that kept us from the whole grammar are bounded by a count of tokens.

## Wrong guesses

We expected that what satisfied SQLAlchemy with one driver would satisfy it with all. With `pg8000` it failed on indexes: that driver decodes an `int2vector` by its type's number, where the others take text.
So the tests run three drivers, and JDBC.

Written examples missed three mistakes, which 4,500 random queries and writes showed when SQLite ran them too. They had nulls, outer joins, groups and subqueries, and 14 differed.
A write's subquery took `ORDER BY 1` for a constant, and so **changed the wrong rows**. It now finds its keys as a report does. `DISTINCT` and `GROUP BY` compared bytes, and so told `0.0` from `-0.0`.
And `GROUP BY a - 1` was not recognised inside a longer formula, which refused the query. By hand we also found that `n <> 0 AND 1 / n > 0` failed in a write. An operand's error now counts only if its value is needed.

## Figures

Over HTTP, with a release build and one run each. Every query took 2 ms or less on 1,000 rows. The command adds about 7 ms, and starting `psql` 25 to 40.

| On 500,000 rows | Time |
|---|---|
| `SUM`, which is an ordinary query and so the bound to aim for | 37 ms |
| `AVG`, or arithmetic in `WHERE` | 157 ms |
| `LEFT JOIN` by key | 307 ms |
| The three greatest of a computed column | 373 ms. It was 860 when every row was kept and sorted |
