# B2204. A plain CSV export gives other programs apostrophes

**A cost of [B1203](B1203-spreadsheet-rounds-ids.md), which is kept.** The outside test of the fixes, beside the last release, read `'76561198243149168` and `'2027-01-31` where the earlier manual promised bare text.

Leaving `--plain` unmarked was rejected. A spreadsheet would then turn `007` into `7` and `3-4` into a date, and no import could tell. One file cannot serve both readers, and only the spreadsheet loses data.
Another program can read `--format jsonl`, which has no marks.

**A second reading** kept it. The command's own example sends `--plain` to a designer's spreadsheet, so that is where the marks are needed.
A file that has any of the new marks now [says so in its header](B2205-old-exports-lose-apostrophes.md), so a program can tell.
