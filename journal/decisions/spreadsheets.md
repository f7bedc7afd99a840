# Importing what spreadsheets save

## The problem

Only JSON lines were read, one table and one world at a time. A game with 110 static tables in 25 regions needed 2,750 commands, and its tables could not change together.

## The design

The command reads CSV with the `csv` crate, by the columns' types, and sends JSON lines as before. Reading it in the node would have lost the line numbers once a file was cut into parts.
Several tables needed no new input: the parts of one import may now name different tables.

- The separator is the one under which the header names the most columns. Nothing is guessed from the data.
- `1,250` as a float is refused without `--decimal`, and `1.000` is never an integer.
- The library lets an unclosed quote swallow the rest of the file. A byte that UTF-8 cannot have is appended, and must come out as a record of its own.
- An exported name such as `=1+1` gets an apostrophe, which also tells empty text from null.

## Figures

Of 63 rewritings of a CSV sample, 33 gave the same rows, 9 changed a value on purpose or kept it as typed, and 20 were refused with their cause.
One differed in silence: a row of totals, which fitted every column. We first thought that it could not be told from data. A sum alone proves nothing, since ids 1, 2 and 3 have one,
and nor does a label. A row with both is now refused. A total with no label still gets in, if its blank cells fit.

With a development build on a busy machine, replacing 1,000 rows took 0.07 s. 500,000 took 8.1 s from CSV and 8.6 s from JSON, and 1.7 s to export.
The command's own processor time was 0.5 and 0.7 s of that. The rest is waiting for the nodes, which take the parts one at a time. That is the gap to close next.

## Closing it

A release build took 1.8 s, so most of the 8 s had been the development build. We had blamed waiting for each part. But the gateway also put each part's JSON in canonical form twice, once to ask for its receipt
and once to send it, and the world built a tree of every key to find the rows to delete. Now the command reads ahead, the form is kept, and the keys are merged with the table in one pass.

One run each, of 500,000 rows on three local nodes. The later run had 32 cores and the earlier 16. A stall is the longest that a player's call waited.

| | Before | Its stall | After | Its stall |
|---|---|---|---|---|
| Import CSV into an empty table | 1.76 s | 339 ms | 1.10 s | 378 ms |
| Replace every row | 1.97 s | 626 ms | 0.99 s | 397 ms |
| Replace with the same rows | 1.72 s | 423 ms | 0.86 s | 181 ms |

The stall that remains is 0.8 µs a row, about what an `UPDATE` costs. Only building the new table off the world's thread would remove it.

An exponent is taken only if it shows all its digits, since `7.65612E+16` is someone else's id. Spaces around a text are refused until the caller says what they mean. That broke the import of a plain export,
so an export now marks such a text with its apostrophe.
