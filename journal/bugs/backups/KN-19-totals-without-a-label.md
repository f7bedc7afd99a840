# KN-19. A row of totals was imported if it had no label

**Found by.** Rewriting a sample as spreadsheets save it.

**How it showed.** The row fitted every column, and was stored.

**The cause.** Only a label and a sum together were refused.

**The fix.** A row of only sums is refused if it leaves blank a text that cannot be null, which no export does. If all of its blanks may be null, it could be an exported row, so it is imported with a note. The first attempt refused the ids 1, 2 and 3 with a blank last name, so a column that only counts the rows is no evidence.

**The test.** `a_row_of_totals_needs_no_label_to_be_refused`, in `cli/src/tables/reader.rs`.

**What it cost.** None.
