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
