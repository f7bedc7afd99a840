# Arguments keep their types, and decimals are exact

## The problem

The query engine equalled PostgreSQL in 152,000 generated queries, but all had their constants written out. An argument became text without its type, and a cast edited that text.
So a `DELETE` by one key removed 15 rows (B705), and B706, B707, B709 to B711, B715 and B1901 had the same cause.

## The options

| Option | Verdict |
|---|---|
| Refuse casts and fractional arguments | Drivers write them unasked, and the manual promises those drivers |
| Treat a whole `numeric` as an integer | That is B709: `gold / 100.00` drops the fraction |
| Add a decimal value to the log's operations | Exact, but it needs revision 7, so the bug would stay during a rolling upgrade |
| Work decimals out as ratios of integers when planning | Chosen. It logs only operations that revision 6 has |

Only the last was built. A term of integers and decimal constants has two forms: the float that a result shows, and a numerator over a constant denominator, which conditions and integer columns use.
The planner bounds the numerator by the columns' types, and falls back to floats if it might pass an `i128`.

## Figures

`tests/analysts/compare.py` sent 3,000 generated updates through asyncpg, psycopg, psycopg2 and pg8000, to a world and to PostgreSQL 15. PostgreSQL took 2,617.

| | Same rows | Refused here | Different |
|---|---|---|---|
| 495c5681 | 1,161 | 1,395 | 61 |
| With ratios | 2,229 | 380 | 8 |
| After the two mends below | 2,248 | 365 | 4 |

In each that differs, PostgreSQL rounds an integer above 2⁵³ to a float, and we do not.

## What went wrong

- Comparing a float exactly with an integer looked right, but `id = 76561198243149169::float8` then changed the row of the id before. Such an equality is now an error if it matches.
- A text column refused every float, since PostgreSQL writes some with an exponent. The comparison showed that ordinary ones had worked before, so those are stored again.

## What is left

`<` and `>` between a 64-bit integer and a computed float round the integer, as PostgreSQL does. A plain `SELECT` compares a float argument with an integer column by its exact value.
