# Can the tests of SQL, files and clients fail?

Some tests of the first fixes had never been seen to fail, or only at their first step, or only for the Rust client. So each fix was taken out again, and its test was run.

| Taken out | What failed |
|---|---|
| B509's merge of a ranking | Two of the generated tests of live queries |
| The marks inside a cell, and `@marked`, together | Five of the round trips, the two generated ones among them |
| B2202, B2208 | Each one's test |
| B1501 to B1504 and B1507, one at a time | The console's story, each at its own step |
| B1505's call and its redrawing, B1506's name, place and lantern, B1508, and B1509's fraction and keys, one at a time | Lanternfall's story, each at its own step |
| The TypeScript and C# clients, for those of 495c5681 | B504 in C#, B511 in both, B1403 in TypeScript, and the tests of B506, B508, B1916, KN-55 and N88 |

The rest of B1509 is wording and layout, and has no test.

## Typed arguments against PostgreSQL

`tests/analysts/compare.py` was run by hand, and only printed its differences. It is now a test, which starts a PostgreSQL, and fails at any difference or if a quarter of what PostgreSQL takes is refused.

Its first run as a test failed. Of 2,000 statements, 1,491 did the same, 257 were refused by PostgreSQL and 251 here alone, and one differed: `a_u64 > $1 + $2::real`, with an id of 17 digits.
The script already named that as the place where PostgreSQL rounds an integer to a float. The generator now gives that column only integers and decimals.
Against 495c5681 the test fails, with 27 differences and 407 refusals in its 1,000 statements.

## Files as people save them

Samples were written again in 16 to 71 ways each: a CSV sheet, a plain CSV export, JSON, JSON lines, a script of SQL, a node's configuration and its secrets. None was misread in silence.
One ordinary form was refused: a header in other capitals hid `@marked`, which is mended. Spaces around a text are still refused, with the option that settles them.
