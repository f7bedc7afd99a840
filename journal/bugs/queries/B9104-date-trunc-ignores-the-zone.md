# B9104. `DATE_TRUNC` ignored the session's time zone

**Found by** the outside test of connectors at 2f4e801e.

**How it showed.** In Tokyo's zone, a `DELETE` of all before `DATE_TRUNC('day', …::timestamptz)` took nine hours too much.

**Cause.** The check for forms that depend on the zone looked only at casts.

**Fix.** Outside UTC, `DATE_TRUNC` is refused if its argument has a `date`, or has a `timestamptz` and is cut to an hour or more. A world's own times are `bigint`s to PostgreSQL's tools, and are still cut in UTC, so reports from JDBC go on working.

**A wrong turn.** The first version looked for such constants by walking the argument and its subqueries. `DATE_TRUNC` holds its argument twice, so a text of a few hundred bytes stood for 16⁷ columns, and an existing test of that hung. The parser now counts those constants as it reads them.

**Two leads of the same test.** `COALESCE` of two dates lost its type, so taking 30 from it took microseconds. It is now the first date, and that arithmetic is refused.
`n % 0.1` gave nearly 0.1 for a whole `n`. It now uses the exact ratio that conditions already had.
A third is left: `n IN ($1, 100.0::float8)` describes `$1` as whole, so asyncpg cuts its fraction, as it does for `n = $1` in PostgreSQL too.

**Tests.** `query/tests/stories/meanings.rs`.

**Cost.** Such a statement needs its midnight written out, or `SET TIME ZONE 'UTC'`.
