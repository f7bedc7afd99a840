# B2205. Importing an older CSV export removed apostrophes from its text

**Found by.** The outside test of the fixes, beside the last release.

**How it showed.** `'99` became `99`. So it did in a file from any other program.

**The cause.** The fix of [B1203](B1203-spreadsheet-rounds-ids.md) marks more text, and a file did not say which rule had written it.

**The fix.** An apostrophe that the two rules read differently is removed only if the row says that it has marks. A stamped export says so by marking its stamps. A `--plain` one gets a last column, `@marked`,
but only if it has such a cell, so any other is just what 495c5681 wrote. Where nothing says, the import names the line and asks for `--apostrophes keep` or `remove`.

**Other ways.** The first fix marked only the stamps, and left `--plain` as it was. These were weighed, and not built:

| Way | Why not |
|---|---|
| Another mark, such as a backtick | A player can type that too |
| A leading tab, which no older export has | It is invisible, and is itself listed among the starts of a formula |
| Quotes around the header or around marked cells | A spreadsheet drops them, and other programs write them |
| No sign, and always ask | An untouched export would be refused, which is [B1209](B1209-sumi.md) again |

**The test.** `an_apostrophe_is_removed_only_if_its_file_or_the_command_says_that_it_is_a_mark` and `a_stamp_without_a_mark_shows_that_its_rows_apostrophes_are_text`, in `cluster/inputs.rs`.

**What it cost.** A `--plain` export is read twice, and may have one more column. A file from which that column or the stamps have been cut may need the option.
