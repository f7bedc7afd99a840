# KN-19. A row of totals was imported if it had no label

**Found by.** Rewriting a sample as spreadsheets save it.

**How it showed.** The row fitted every column, and was stored.

**The cause.** Only a label and a sum together were refused.

**The fix.** The import stops, and names the line, at a row of only sums that leaves a required text blank, and at a last row that has only blanks and sums, one of them of three or more numbers, or two of them of two numbers that begin no series.
`--no-totals` says that it is data. A row that an export wrote is never asked about: it has a stamp, or else the export adds [`@marked`](B2205-old-exports-lose-apostrophes.md). So the guess never has the last word.

**Attempts.** The first refused the ids 1, 2 and 3 with a blank last name, so a column that only counts the rows is no evidence. The second took any row whose blanks may be null, since an export could not say that such a row was data.

**What cannot be told.** The sum of two numbers is also the next of a series, and sheets are full of `10,100`, `20,200`, `30,300`. Such a row, one with a single other sum of two, and the last of a single column, is imported with a note.
One author means that very file as data and another as totals, so no reader is right for both. To refuse it would stop the commonest small table. `totals_that_continue_a_series_are_refused` is expected to fail.

**The test.** `a_row_of_totals_needs_no_label_to_be_refused` and `a_last_row_of_only_sums_is_refused_although_its_blanks_may_be_null`, with the one after it, in `cli/src/tables/reader.rs`, and `rows_that_look_like_totals_come_back` in `round_trips.rs`.

**What it cost.** A sheet whose last row has such sums by chance needs the option.
