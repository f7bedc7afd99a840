# KN-19. A row of totals was imported if it had no label

**Found by.** Rewriting a sample as spreadsheets save it.

**How it showed.** The row fitted every column, and was stored.

**The cause.** Only a label and a sum together were refused.

**The fix.** The import stops, and names the line, at a row of only sums that leaves a required text blank, and at a last row that has only blanks and sums, one of them of three or more numbers, or two of them of two numbers that begin no series.
`--no-totals` says that it is data. A row that an export wrote is never asked about: it has a stamp, or else the export adds [`@marked`](B2205-old-exports-lose-apostrophes.md). So the guess never has the last word.

**Attempts.** The first refused the ids 1, 2 and 3 with a blank last name, so a column that only counts the rows is no evidence. The second took any row whose blanks may be null, since an export could not say that such a row was data.

**What cannot be told, as it was first argued.** The sum of two numbers is also the next of a series, and sheets are full of `10,100`, `20,200`, `30,300`. Such a row, one with a single other sum of two, and the last of a single column, is imported with a note.
One author means that very file as data and another as totals, so no reader is right for both. To refuse it would stop the commonest small table.

**Refusing was tried.** A second reader held that a reader need not be right for both authors, since it can refuse, and `--no-totals` exists.
[The patch](KN-19-refusing.patch) has that rule, two narrower ones, and a generator of tables with three rows. A column of numbers is one of six kinds, equally likely: multiples, even steps, doubling, 1, 3 and 6 times, round prices in order, or any up to 999.
A level is 1, 2 and 3, and an optional cell is blank one time in three. Each cell below says how many of 10,000 honest tables were refused, and then how many of 10,000 that end in totals.

| Columns | Today | Refuse in place of the note | …if one sum continues no series | …if a column has its first blank there |
|---|---|---|---|---|
| A number | 0, 0 | 1,939, 10,000 | 57, 6,337 | 0, 0 |
| Level, number | 0, 0 | 1,939, 10,000 | 57, 6,337 | 0, 0 |
| Level, two numbers | 2, 4,021 | 342, 10,000 | 22, 8,687 | 2, 4,021 |
| Level, number, optional number | 0, 0 | 711, 10,000 | 27, 6,314 | 275, 4,476 |
| Number and optional text, with a level or without | 0, 0 | 596, 10,000 | 18, 6,314 | 275, 4,476 |
| Level, number, required text | 0, 10,000 | 0, 10,000 | 0, 10,000 | 0, 10,000 |

The shares follow from the generator's mix, and no real sheets were counted. What does not depend on it is that refusing stops every table such as `1,100`, `2,200`, `3,300`, and a list of the ids 10, 20 and 30.
None of the three was kept at the time:

- A guess would decide that an honest file is refused, which is what [B1209](B1209-sumi.md) was. A script that loads such a table today would stop.
- A `--plain` export of such a table that is already on disk has no `@marked`, so it would no longer import unchanged. A new one would gain that column, which other programs would then read.
- The narrower rules have the same faults less often, and still let in a third to a half of the totals, or all of them.

**It is now refused** ([the decision](../../decisions/exports-say-so.md)), which is the table's second column. A note leaves a wrong row stored, and a refusal costs its author one option. Every new export says that its rows are data.
`so_are_the_totals_of_two_rows_even_if_they_continue_a_series` replaces the test that was expected to fail.

**The test.** `a_row_of_totals_needs_no_label_to_be_refused` and `a_last_row_of_only_sums_is_refused_although_its_blanks_may_be_null`, with the one after it, in `cli/src/tables/reader.rs`, and `rows_that_look_like_totals_come_back` in `round_trips.rs`.

**What it cost.** A sheet whose last row has such sums by chance needs the option, and so does an earlier release's plain export of one.
