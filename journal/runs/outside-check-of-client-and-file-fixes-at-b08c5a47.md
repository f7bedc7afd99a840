# Outside check of the fixes to clients, parameters and files at b08c5a47

## Method

Each scene ran on one or three real nodes, on loopback, with LibreOffice 7.4 as the spreadsheet. The machine's load was 80 to 850, so nothing here measures time.
C9's clients ran against nodes of b27bd50b, since that fix changes no server. The React hook was that of 55e3a426 and then 6002826a. B4006, B4012 and B4013 were tried on a debug build from after b08c5a47.

## Finds

Each showed at least twice, and passed with its trigger left out. The causes were read, and not patched.

| Id | Grade | What happens | Cause | In b27bd50b |
|---|---|---|---|---|
| B4402 | 2 | Through asyncpg or pg8000, `SET rating = seed % $1` stores 288 for 283 if `seed` is over 2^53. `(seed - $1) / 2.0` stores 8 for 2.5 | B4002's fix makes the parameter a float, and so the integer beside it | No, but 495c5681 has it |
| B4401 | 2 | A React page with an inline function goes from Ann to Bob and back. His calls of the last 100 ms are hers | A function that is passed over is judged by the next | Yes, within B4003 |
| B4406 | 2 | A page's function names an anonymous account once, and then Ann. When Bob signs in, his calls are hers | B4107's fix takes Ann for anonymous, and holds no calls | No |
| B4403 | 3 | A German spreadsheet that detects dates converts `5. Mrz 2027` and `3 vorm.` | The lists lack four words | Yes |
| B4404 | 3 | `import --piecemeal` of an export still stops at an overdue match | It counts the rows by SQL | Yes |
| B4405 | 3 | After `failover` of an overdue match, two are in play under a limit of one | A new primary starts its time again | No |
| B4407 | 3 | An export with the id 76561198000000100 is refused once a spreadsheet has saved it | It has 15 significant digits, and so gets no mark | Yes, for every such id |

## The fixes

The scripts that first showed B4001 to B4006, B4012, B4013, B4015, B4105, B4106 and B4107 all pass.

| Fix | What was tried | Result |
|---|---|---|
| C9 | Nine clients in each of three languages came to a node whose table had no room for their views. They waited, timed out, watched less, closed, or made 5,000 calls. There were four runs: plain, with the primary killed, with the links cut, and with a publish | Each of about 60,000 calls ran once and had an outcome. None was committed beside a view that lacked it, unless the game had closed or dropped that query. The TypeScript and C# clients of b27bd50b showed the bug |
| B4001, B4002 | 69 assignments through asyncpg, pg8000 and psycopg, before and after | See B4402 and the leads |
| B4004, B4005 | 300 rows with `f32`, `f64` and 57 awkward texts, in twelve locales and three ways of saving | No float changed. See B4403 |
| B4013 | The same with long integers, in two locales and six ways | No number changed. A plain export with an integer over 2^53 is refused, even with `--rounded restore`. See B4407 |
| B4105 | An import of a folder of 50,000 rows, and five other commands, at two overdue matches | The import reached all, and brought both back. They expired once the archive returned. See B4404 and B4405 |
| B4003, B4401 | 120 pages with 14 random changes of player each, and slow or failing issuers | Seven pages showed B4401. After its fix, none of 10,820 committed calls was another signed-in player's, and none hung. With one player and a healthy issuer, all 8,077 calls committed |
| B4406 | Its own case, and 60 of those pages, with the hook of 70be26d3 | Bob's call is refused, and none of 3,612 was another player's |
| B4006 | Seven ways to add a period | It is refused with no default, even beside a rename. A default or an option fires once |

## Not tried

The fixes of B4402 to B4405, and any of B4407. Excel, JDBC, node-postgres and a browser. C9 with a node short of memory, or across a restore.

## Leads

- A column that one publish adds, and the next makes the period, is zero too. A waiting timer then fired 2,099 times, with no warning. B4006's fix allows that on purpose.
- Through asyncpg, `SET rating = (SELECT gold * $1 FROM …)` with 0.5 stores 0, since a parameter in a subquery is still whole. So does `COALESCE($1, 1::int)`.
- `SET rating = seed - $1` stores 16 for 5 beside a long id, as it did at b27bd50b.
- By reading, an earlier release's import keeps the apostrophe that an export now puts before `Mon Jan 5`.
