# Imports that lose nothing

## The problem

Users' reports, each repeated on efa92482:

- `export acount | import account --replace`, with the typo, emptied the table and exited with 0.
- Exporting a row, editing `gold` and importing it erased 500 gems that had been bought meanwhile.
- The command counted lines. Two rows with one key were "2 rows" with one kept, and two pretty-printed objects were "8 rows".
- `reprise sql` ran each line of its input, so a query whose `WHERE` was on the next line printed every row.

The missing rule: an import overwrites only what its sender has seen or has asked to overwrite, and only the world says what was written.

## Telling that a row has changed

| Option | Why not, or why |
|---|---|
| A version in each row | It costs every row and every action, for a job that is done a few times a day |
| The export's position, checked against the log | Rows do not know when they were written, and the log is trimmed |
| A file of hashes beside the export | It is lost in a pipe, and when one line is copied out |
| One hash of the row, in its line | It cannot tell a purchase of gems from a conflicting change of gold, so `--columns gold` would be refused for an active player nearly always |
| **A hash of each column, in its line** | Chosen. It takes 8 digits a column, and misses a change once in 2³² |

The stamp, `@exported`, also has the world's nonce and a hash of the whole table.

- Every stamp is checked, whichever world it comes from. That took three tries. The first version passed over the stamps of any other nonce, to keep staging-to-production easy, since a developer's cluster and the live one use the same names.
  But a restore or a rewind changes the nonce, and is just when people mend rows: a purchase made after the restore was erased, with a note printed afterwards, and none over HTTP.
  The second put a hash of the name in the stamp, and checked a namesake's rows. The promise check then tried a mend on a fork, imported it into the live world, and erased a purchase in the same way.
  So the name went again, with the note and its counting. Copying a table from another world needs `--plain` or `--overwrite`, and the refusal says so, which is the cheaper mistake.
  Another world's rows may fill an empty table, as when a world has been made again. Letting them add any missing row would bring back an item that had been spent.
- The table's hash is for `--replace`. A row that the file lacks may have been taken out of it, or added to the table since, and nothing in the lines that remain can say which.
- A value that is already what the import would write is never a conflict, so importing a file again after an unknown outcome works.
- A line whose key has been edited is a new row, which people make by copying one. It may not land on an existing row.

Skipping the unedited lines of a file, as a three-way merge would, was rejected. Someone who imports an old export to put rows back would be told "imported", and have nothing put back.

The stamp costs 66 bytes a line (57 when these were measured) and 8 for each column after the first. For the bank's two columns that triples an export: 500,000 rows take 48 MB and not 16. On a busy machine, with debug builds, exporting them took 11.6 s
against 4.0 s, importing them again 12.2 s against 4.3 s, and importing a hand-written file of them 7.3 s against 5.4 s. A thousand rows take 0.06 to 0.09 s either way. `--plain` gives the old file.

## The log

A row of an import is now an encoded `Edit`. The import says so by the name of its one described column, as it already did for very wide tables. A new variant would have needed a twin of
`Packing::Staged` and of the parts that wait. This way parts, their weights and their expiry are untouched, and a world below revision 6 refuses an edit as it would any rows packed for other columns.

The first version let `columns` be given on the last step of an import in parts alone, and the parts were then written whole. The options are now hashed into the same description, and must agree.

## Duplicates

Two rows with one key are refused, and not counted or warned of, since one of them would be lost and nothing says which is right. The world finds them, by sorting a hash of each key:
the command does not know the primary key, and a counter may give a row its key. With `--piecemeal` each MiB is its own transaction, so a duplicate in a later one is counted as a change.

## Reading files

The command now parses rows, and does not look at lines. A format gives an iterator of rows, and counting them and cutting them into parts of at most 1 MiB is shared, which is where CSV will go.
Two old tests made a large file by padding numbers with spaces. Those now vanish, so the tests sent one part and no longer tested what they said. They have more rows instead.

A script of SQL is cut at semicolons by the parser's own tokenizer. Requiring them would have broken files with one query on each line, so a line that begins a new `SELECT` outside brackets ends a query too.
We found on the way that the tokenizer let a `--` comment run past a lone carriage return, which hid the rest of a query from every client.
