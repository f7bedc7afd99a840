# PostgreSQL's settings are honoured or refused

## The problem

Every `SET` was acknowledged and ignored, and isolation was found by looking for two words between spaces. On efa92482, `BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY` passed because of its comma,
`options=-c default_transaction_isolation=serializable` passed because no one read the start-up packet, and psycopg2 with `LATIN1` read `ZoÃ«`.

## What was chosen

Statements are read from the tokens of the query parser's own tokenizer, and one is taken only if all of it is understood. `sqlparser`'s whole grammar was not used, for the reasons in [parsing-sql.md](parsing-sql.md).
`SET` and the start-up packet go through one function, which knows the settings that are honoured and those that cannot matter, and refuses the rest. A list of the dangerous ones would fail for the next that we had not thought of.

Time zones and date styles are accepted, shown and reported back. No column has a date's type, so every answer is the same under all of them, and JDBC sends its machine's zone whether or not anyone wants it.
Other encodings are refused and not converted: much of players' text has no form in them.

`pgwire` replaces bytes that are not UTF-8, so such a query searched for other text. The bytes are checked before it sees them.

## A `u64` of 2⁶³ or more

It was right as text and an error in binary, so JDBC gave five answers and then, having prepared the statement, only errors.

| Option | What happens |
|---|---|
| Every `u64` is a `numeric` | Always right. But most ids are `u64`, and so is `COUNT(*)`: Python would get `Decimal`s, which pandas turns into floats, and typed drivers could no longer read them as 64-bit integers |
| An error in text too | Consistent, and `SELECT *` in psql fails on any table with a hash in it |
| **A `numeric` only where a binary `bigint` would overflow** | Chosen. Nothing that worked changes |

A client that asks for the types after binding, as libpq does, is simply told. One that relies on the prepared statement's types gets PostgreSQL's own error for a plan whose result has changed, and the column is a `numeric` when it prepares again.

| Driver, with 2⁶⁴ − 1 in a column | efa92482 | Now |
|---|---|---|
| JDBC 42.5, 14 runs of one statement, in a transaction or not | 5 answers, 9 errors | 14 answers |
| psycopg 3, binary results | An error | The number |
| asyncpg, outside a transaction | An error | The number |
| Rust's `postgres` | An error | One error, and the number when it is prepared again |

Arguments had the same fault: the float 1.0 found a row in binary and not in text, and a large one in binary was padded with zeros into another integer. Both forms are now read as the declared type first.
