# Outside check of clients and connectors at b27bd50b

## Method

Each scene ran on three to five real nodes of the release binary, on loopback. The machine had 32 processors and a load of 50 to 350, so nothing here measures time.
The spreadsheet was LibreOffice 7.4, and SQL was compared with PostgreSQL 15.

## Finds

Each showed at least twice, and passed with its trigger left out. The causes were read, and not patched.

| Id | Grade | What happens | Cause | In 495c5681 |
|---|---|---|---|---|
| B4004 | 1 | An export that a German spreadsheet saves with no edit imports 0.125 as 125. So did five of seven other locales | Three decimals are read as thousands. `0.1250` would survive | Yes |
| B4013 | 1 | An export that was kept as `.xlsx` comes back with its timestamps and 16-digit ids rounded to 15 digits | Long integers are not marked, and these come back with no exponent | Yes |
| B4001 | 2 | `SET took = ($1 - began) * 0.000001` stores 124 for 60 in an `f32`, through asyncpg, pg8000 and node-postgres | The parameter is rounded to the type of the target | Yes. GUESS-1's fix spreads it to `COALESCE` |
| B4002 | 2 | Through asyncpg, `COALESCE($1, $2)` stores 0 for 0.25 in a float, and `COALESCE($1, 0) / 2` stores 2 for 5.0 | GUESS-1's fix needs a number beside the parameter, and B5302's does not look into `COALESCE` | Yes |
| B4003 | 2 | A React page goes from Ann to Bob, who buys, and back before his function answers. Ann pays | Confirming a function releases the calls that were held for earlier ones | It holds no calls |
| B4006 | 2 | After an upgrade adds an `every` column with no default, a waiting timer fires a thousand times a second | Its period is zero | Yes |
| B4005 | 3 | A spreadsheet that detects dates turns `Mon Jan 5` into `01/05/27` | Weekdays are not marked | Yes |
| B4007 | 3 | After an upgrade adds `connect` and `disconnect`, only the second runs for those who were there | Probably, a session does not record that `connect` ran | Yes |
| B4008 | 3 | A typed query's `where` or `limit` after a `limit` finds rows that the first had left out | The steps are collected in no order | Yes |
| B4009 | 3 | A typed error that is named while the module loads reads as a later enum's too | Its text is made before the namesake is known | Yes |
| B4010 | 3 | An old client reads a converted column if its table gets its old name back, or if a narrowed column grows back | The record goes by the table's name, and by types | Yes |
| B4011 | 3 | If an archive loses its heartbeats some seconds before a sleeping world's files, the world is not sent again within 90 s, and mostly no alarm rings | Probably, one survey settles the doubt | It has no heartbeats |
| B4012 | 3 | `Err:502`, `#SPILL!` and `#NV` are imported as text | Only seven English errors are known | Yes |
| B4014 | 3 | Text loses its carriage returns and NULs in a spreadsheet, and the import takes that for an edit | It is neither escaped nor copied | Yes |
| B4015 | 3 | One panic in a Rust client's `refresh_token` stops it for good, and later calls are `unknown` | Nothing catches it | Yes, by reading |

## The fixes

| Fix | What was tried | Result |
|---|---|---|
| B3407 | 1,508 rows of three floats with 1 to 17 digits, stamped and plain, with and without special numbers, saved directly and by way of `.xlsx` and `.ods` | In English only −0 changed, to 0. See B4004 for other locales |
| B3601 | A fork, a fork's fork, a match, a restored match, a world restored under its name, later upgrades of those, a rollback by a function, a sleeping template, a fork from a data folder, and a kill of every node. Rust and C# clients on a fork | Held. See B4010 |
| B3606 | Eight changes of key under an ordinary and a background job that were always behind, four of them with a failover ordered | Each went live after one sweep, and every row was paid once in each |
| B3607 | Twelve replacements under TypeScript, C# and Rust clients, five beside a kill, with 32,346 calls | Each client went on, and its view had every row. No call ran twice. A replacement that only reads, or a guest's token, wrote nothing |
| B3608, B3609 | Twelve sequences of sign-ins, with stable and inline functions, with guests and without. In Chromium, with React's strict mode, 20 players and four sign-outs through 12 kills | In Chromium all 298 purchases were their makers', and no rows outlasted a sign-out. See B4003 |
| B3301 | A node that had joined came back empty in an outage, restarted, and lost the node that it had joined by | None of 24 requests to a confined reader had the owner's token |
| B3304 | nginx before each node, appending to `X-Forwarded-For` or replacing it. Six strangers sent 5,760 requests, with false, large and non-ASCII cookies | All 273 of the owner's calls ran |
| GUESS-1 | About 6,500 random statements with parameters through asyncpg, and 21 chosen ones on both releases | Its own case is right. See B4001 and B4002 |
| DOUBT-1 | An archive of four sleeping worlds was emptied once, twice in three seconds, beside a kill of every node, and while they were off | All could be restored again in 12 to 44 s. See B4011 |

## What else held

- **SQL.** 74,468 random reports, updates and deletes, with joins, groups, nulls and subqueries, agreed with PostgreSQL. Another 6,566 were refused.
- **Writes under faults.** Through 75 kills and pauses of the primary, 9,721 writes from the shell each ran once. Of psycopg's batches 57,382 committed and 16 lost their connection, and the rows fit that with none half applied.
- **Drivers.** Prepared statements of asyncpg, psycopg and pg8000 were right or refused through three changes of their table. JDBC in two time zones and node-postgres stored what they were given, or got an error, but for B4001.
- **TLS.** psycopg in four modes and asyncpg worked, and a password without TLS was refused. A revocation ended an open cursor and refused a write.
- **The shell** ran or refused 21 awkward scripts rightly.
- **Imports.** Of 61 that raced 30 publishes and a player, 25 went in whole and the rest changed nothing. So it was in a longer run, in which 60 went in. No stale export overwrote a rescaled or swapped value.
- **The console** showed 64-bit numbers exactly and markup as text. Its 31 writes through three kills each ran once. A token that only reads could not write, and was signed out when it was revoked.
- **Access.** Six kinds of token made 45 requests each, and none got more than the HTTP page allows.

## Earlier leads

| Lead | Result |
|---|---|
| An added `every` column; added hooks; steps after a limit; an early typed error; a panic in `refresh_token` | B4006; B4007; B4008; B4009; B4015 |
| `#N/A` in a text column | Refused, but see B4012 |
| An import that races a change of its table; `reprise sql` through failovers; node-postgres, JDBC and a browser | Held |
| A failed timer that an upgrade could not convert | After a rollback it still cannot be put back, although its row fits again. The row is kept and shown |
| `d * ($1 / 100)` through asyncpg | B5302 refuses that. But any other division makes a parameter whole in silence, as in PostgreSQL: `d / (1 + $1)` with 0.5 leaves `d` as it was, where 495c5681 divided it |

## Not tried

Excel, the three clients over TLS, a rewind under B3601, B3301 with an earlier release's file, B4008 in C#, Rust's `sweep`, and B1408's lead.

## Leads

- A backend closes for good if its token is revoked before the next is issued, and its function meanwhile gives the old one. The guide allows that, but it is the order that rotation advises, and Rust's function can neither fail nor wait.
- If a player signs in between the two times that the React hook asks a function, it is taken to make guests. The page then holds no calls, and the next player's purchase went to the former in four runs of four.
- Once, in B4011's scene, two copies of a sleeping world raised the alarm, the third did not, and nothing was sent. That is how DOUBT-1 showed.
