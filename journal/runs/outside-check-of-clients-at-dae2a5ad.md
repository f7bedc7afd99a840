# Outside check of clients and connectors at dae2a5ad

No confirmed write was lost or doubled, and no view was wrong under faults. The nine finds need no fault. Most are about what a client makes of a type that has changed.

## Method

Each scene ran on three or four real nodes of the release binary, on loopback. The machine's load reached 250, so nothing here measures time. The checkers were never shown a planted bug.

## Finds

Each showed at least twice, and passed with its trigger left out. The causes were read, and not patched. 495c5681 has them all; for B4801 and B4802 its server was run, and its client was read.

| Id | Grade | What happens | Cause |
|---|---|---|---|
| B4801 | 1 | A Rust client reads a live sum of 150 as 2⁶³ + 150 once its column grows from `u32` to `i64` | `rows` checks only the length. So does `Verdict::value` |
| B4802 | 1 | A Rust `Client::call` of 50 commits as 50 − 2⁶³ once the parameter changes from `u64` to `i64`. With no publish, the literal `1` for a `u32` is 2147483649 | The arguments' types are never compared with the reducer's |
| B4806 | 1 | In C# and Rust, a typed query for the price `Gold(5)` also finds `Gold(900)` | The payload is dropped in silence. Only the guide to SQL says so |
| B4803 | 2 | An old client reads a converted column, 9,000 for 9, if its query names columns. A typed join filters by the new units | Bindings are checked only for tables whose whole rows are in the view |
| B4804 | 2 | An old client reads 0 gold if that column is renamed, and a new one takes its name | Columns are matched by name and type alone |
| B4805 | 3 | A write that asyncpg prepared before `f32` grew to `f64` stores 123456790 for 123456789.25. PostgreSQL 15 rounds it too | A statement is stale only if its result has changed |
| B4807 | 3 | After `u32` grows to `u64`, a query that names the column gives an old TypeScript client a `bigint` | A result is not narrowed |
| B4808 | 3 | After `f32` grows to `f64`, an old TypeScript client's query for 0.1 misses its row | It writes the digits of a double |
| B4809 | 3 | An old TypeScript client's call is refused once a plain variant gains an optional field | A missing payload fits only a unit |

## What held

- **Random upgrades under live clients.** There were 896 publishes that added, dropped, renamed, moved, widened and converted columns, and changed keys, rules and tables' names. Links were cut or slowed, or lost their replies. Nodes had 325 kills, stops, pauses and failovers, and the world was restored 16 times. One run had a read copy, and three gateways on each node. All 15,497 comparisons of a view with one-off queries agreed: 10,280 in TypeScript, 4,137 in C# and 1,080 in Rust. These clients had no bindings for the tables that changed. In TypeScript and C# no event was repeated, or missed unannounced.
- **Calls in those runs,** from TypeScript, while the reducer's arguments and result changed. Each of 36,816 that committed ran once, and came after its update. None of 655 that were refused ran. All 2,272 keyed retries over HTTP got their first position and value.
- **The change feed.** Two runs had about 1,000 publishes, imports, SQL writes, jobs, failing timers, messages and kills of the primary. Each change began from the row that the last had left, a counter skipped no step, and the end equalled the tables. A feed into PostgreSQL was killed and resumed 76 times, and its 709,985 rows equalled the JSON feed's. After a world was deleted and made again, a resumed feed failed, and a new one reset the table in DuckDB.
- **SQL writes** from postgres.js, node-postgres and HTTP, through 286 publishes and 30 faults. Each of 60,258 that succeeded ran once, and none of 659 that were refused ran.
- **Waiting messages and HTTP calls** went through nine changes of their type or reducer. Each was converted rightly, or kept as a failed outcome.

## Not tried

TLS, JWTs, browsers, React, matches, JDBC, Npgsql, rewinds, and an absence of ten minutes. B4803 and B4804 were not run in Rust.

## Leads

- A column that is dropped, and added again by a later publish, reads as 0 in an old client. If that happens around the conversion of another column, the client reads the converted one too. Each was seen once.
- Six clients at a time each made 30 costly calls and three cheap ones, and closed. Of 90 cheap calls 66 ran. Probably a node drops those that wait for room. A closed client reports such calls as `unknown`, so no promise is broken.
- On Mono, 3 of several hundred calls that were made just before `Dispose` and the program's end did not run. `Dispose` does not wait for its socket. It did not repeat at will.
- A feed that follows, and was still starting as its world was deleted and made again, failed without the old life's last change. Its error does not mention `--life`. This was seen once.
