# Outside check of views at a publish

A tester who wrote none of it read [the change](../decisions/carrying-views-by-their-names.md) from 2f4e801e to f57298b27, and ran real nodes with debug assertions.
It found one bug, which the change caused. No view was wrong, no hidden row showed and no event was lost.

## B9921. Under a rule that excludes a variant, each player may get a feed of their own

It takes plain use, and no publish. It breaks "Equal queries are evaluated once" in `guide/sql.md`.

| Rule | Query | f57298b27 | The same, with `stage IN ('Live', 'Old')` | 2f4e801e |
|---|---|---|---|---|
| `stage <> 'Draft' OR zone NOT IN (SELECT id FROM embargo)` | 200 players watch `WHERE NOT sold` | 72 are refused as `overloaded`, in two of two runs | None is | None is |
| `stage <> 'Draft' AND id NOT IN (SELECT id FROM ban)` | 800 players watch a top 100, through 20 writes | The views are busy for 590 ms | 10 ms | 8 ms |

Each time is from one run.

**Cause** (read). `Catalog::plan_live` puts the viewer into the query's equality if a rule `has_personal_test`. That holds for any subquery, even one that names no caller.
It also holds for `:caller = 0x…`, which folds away for nearly everyone.

## What held

- **Random publishes under writes.** Six runs of three nodes had 36 watchers each, who were players or administrators. They drew on up to 35 shapes of query and 16 rules, with joins, subqueries, totals, limits and `EVERY`.
  Their 106 publishes, often two in a row, added variants with and without payloads, tables, columns and indexes. They also moved, renamed, dropped and widened columns, and changed rules.
  Two runs had 10 kills, 8 pauses and 6 failovers at their publishes, after which a closed watcher subscribed afresh.
  Views were kept 3,143 times. All 8,532 comparisons with the same query, run once, agreed, and 552,000 events came once and in order. No addition dropped a view, and no node panicked.
- **Slow lanes.** Two views were on another thread as each of four publishes began, which added a variant and a table and moved an index. Their join, subquery, total, limit and sample stayed right, with all 2,613 events.
- **`reprise subscribe`,** with an enum in its table's key, went through two new variants and then a restart of each node.
- **The finds' own scripts** no longer show B8102, B8501, B8502, B8504, B8707, B8708, B9203, B9404 or B9405. Two were adapted.
  That of B9203 read a kept view by the old enum; with the new one it passes, and still fails on 2f4e801e.
  That of B8502 answered no ping during a slow publish, and now listens meanwhile. That of B8501 timed out so once, and then passed unchanged.

## Leads

- A result that selects a grown enum, or `SELECT * … EVERY` on a table that gains a column, still loses its view's events. The change admits this, and it was not run.
- A feed that is planned again keeps its old count of unindexed comparisons and its old lease of memory, though its plan may have grown from nothing. That was only read.
- Each personal `EVERY` text is planned again on the view actor's thread. That was not timed with thousands of players.
- On both commits, `stage <> 'Draft' OR :caller IN (SELECT player FROM moderator)` lets only 128 players of a node watch `WHERE NOT sold`.
- The TypeScript, C# and C++ clients, read copies and upgrade reducers were not run.
