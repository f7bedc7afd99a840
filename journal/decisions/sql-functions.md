# Functions in reports and writes

*This describes [work that was never released](unlanded-work.md), which called itself 0.2.0. Only its fixes are in the product.*

A studio's weekly SQL still needed workarounds: there was no `CASE`, `ROUND`, `now()` or month. A write's expressions are logged, so whatever
is added must give the same bits on every copy and in every later release.

## Choices

- **`now()` is a constant of the plan,** from the gateway's calendar. An operation that read the world's time would have kept indexes from serving
  `time > now() - INTERVAL '1 day'`, and an `INSERT` is worked out before it is logged. A keyed retry is known by its text, so it still runs once.
  A live query refuses it, since it would stand still.
- **Rounding looks at a float's first 15 digits.** In binary, `100 * 1.1` is 110.00000000000001 and `100 * 1.15` is 114.99999999999999, so a plain
  `CEIL` and `FLOOR` pay 111 and 114 gold where PostgreSQL pays 110 and 115. A decimal type would be exact, but no column, result or client has one.
  The price is that `FLOOR(0.9999999999999999)` is 1.
- **A float may be stored in an integer only if it is whole.** PostgreSQL rounds silently. Here the write is refused, and names `ROUND`.
- **`LOWER` and `UPPER` know four alphabets.** The compiler's Unicode tables gain pairs with each version, which would change an old log's hash.
- **The calendar uses no library.** Every game's module is built with the crate that holds it, and its meaning is part of the log's format.
- **A date is a marked timestamp,** shown as text. Without the mark, `CURRENT_DATE - 7` would have been seven microseconds before midnight.
- **Text is metered.** Thirty nested `REPLACE`s fit in 600 bytes of SQL and would make exabytes.
- **What the ordinary planner refuses, an administrator gets as a report:** joins without an index, and numbers of unlike types. Players do not,
  since a report applies no rule, and its errors and costs could tell of rows.

## Compared with PostgreSQL 15

4,000 random queries and updates ran on both, over 30 rows with nulls, negative numbers, halves, leap days and non-ASCII text. No answer differed, with floats
compared to 12 digits. 232 were refused here alone. Two causes were mended: `CASE -7 WHEN` was read as a column's name, and a float could not be looked for among a subquery's integers.
The third stands: a write's subquery has no totals.

## Replacing a large table

The bound of 100,000 rows, or four times the import, refused to shrink a table that an import had just brought. It now follows the memory that the import may use.
Two rows replaced 4.5 million in 7.8 s, in a development build on a busy machine. Players wait for that, as they do for the import itself.

## History from a node

`reprise history` reads the pages that the console does. The archive is seconds behind, so a write that was just made was missing. Waiting for the
status's archived position was a wrong guess: a replica looks seldom, and said 0 when the archive had 5,930. A page now says how far its replay went.

## What a review found

Two wrong answers that the random comparison had no statement for. A date that came from a subquery became a timestamp, so
`day - (SELECT MIN(day) …)` gave 345600000000 for 4; a subquery now hands on its kind of time. And the library that reads times
ignores an offset after a fraction of a second, so `'11:00:00.5+02:00'` meant 11:00 in UTC; it is now refused, like any other offset.
The fallback to a report also let `id = 76561198243149168.0` find the row of the next id, so such a constant is refused again.
One is left: a difference of dates is a number of days, and comparing it with an `INTERVAL`, which PostgreSQL refuses, compares it with microseconds.

The studio's slice ran for three minutes on three nodes, through a publish that grew its types. Forty TypeScript players committed 29,896 calls and a C# player 1,793.
None failed, no client was closed, and the gold and items added up. Asking the cluster for 5,250 transactions of history took 135 s in a development build, since each page of 40 is a replay.

An import in doubt was repeated for only ten seconds, which is less than a large one takes to write. It now has five minutes.
`Account` stays out of the prelude: beside `use crate::tables::*`, a table of that name would no longer compile.
