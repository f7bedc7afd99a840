# Every exported row says so, and all its text is marked

## The problem

An export marked the text that a list said spreadsheets convert, and no list covers every language ([B4005](../bugs/backups/B4005-dates-in-words-are-converted.md)).
A plain export added `@marked` only if it foresaw a question from the import, so it read its rows twice and had to know every guess. It missed some ([B6301](../bugs/backups/B6301-untouched-export-is-refused.md)).
And the import stored a likely row of totals with only a note ([KN-19](../bugs/backups/KN-19-totals-without-a-label.md)).

## The rule

An export marks all text, and every row has a sign. An import guesses nothing about such a row, and refuses any other that is in doubt. The export's first pass is deleted.

| Question | Options | Chosen |
|---|---|---|
| Is `'tis` in an exported row marked? | It was not in earlier exports, and is now | A new sign, `'all:`. Rows with the old signs are read by the old list |
| Where does the sign go in a stamp? | After it, where an earlier command would overlook it and store the apostrophes | Before it, so that the stamp is refused as malformed. A plain export has no such guard |
| A file has lost its last column | Store `'Ann`; or ask only if most text has an apostrophe, which enough edits defeat | Ask about any leading apostrophe |
| A spreadsheet strips leading apostrophes | | The sign has one too. If that has gone, so have the others |

Rewriting exports as editors save them found one silent misreading that marking all text had brought: autocorrection curls the marks, and `’Ann` was stored. That is now refused.
Of 60 variants each of a typed file, a plain export and a stamped one, no other was misread.

## The cost

A typed file with a name such as `'tis` needs `--apostrophes keep`, and so does an earlier release's plain export of one. Other programs that read CSV see an apostrophe before all text, and always `@marked`.

300,000 rows of five columns, as plain CSV, alternately with the last release. These are debug builds on three nodes, on a machine with a load of 60 to 90, so they show only that nothing has become much slower.

| | Bytes | Export, s | Import, s |
|---|---|---|---|
| f116f0ee | 11,404,973 | 3.7, 4.0, 5.5 | 2.9, 3.0, 6.3 |
| Now | 12,404,973 | 2.3, 2.9, 3.2 | 3.0, 2.3, 3.5 |
