# B1203. An export that a spreadsheet had saved overwrote long ids

**Found by.** The outside test of a studio's daily work.

**How it showed.** Three ids in a text column all became `7.6561198E+016`.

**The cause.** Only formulas were marked as text.

**The fix.** `tables/marks.rs` also marks what would become a number, a date or a boolean, in text, bytes and identities, and a stamped export marks floats of over 15 digits. An import refuses unmarked text that looks rounded, or like `#N/A`. Long integers were not marked until [B4013](B4013-workbook-rounds-integers.md), and one with an exponent is refused. The old advice, to format it as a number, would have stored the rounded value, and is changed.

**Floats in a `--plain` export** stayed open at first. A spreadsheet turns `0.30000000000000004` into `0.3`, which is also what a designer may type, and this page argued that no fix exists. A second reading refuted that: the file can carry the exact value.
Now the cell stays a number, and `@marked` has a copy as text, `yes x=0.30000000000000004` (`tables/long_numbers.rs`). An import refuses a cell that is its copy rounded to 5 to 15 digits, or cut off after 15, and names both values.
`--rounded restore` takes the exported values, `--rounded keep` the rounded ones, and removing a copy keeps one cell. Any other value is an edit, and goes in.

Two ways were not taken. Restoring without asking would silently drop a designer's `0.3`. An apostrophe, as in a stamped export, would make the column text for every other reader.

The first rule copied only floats of over 15 digits. Of 1,007 floats that LibreOffice saved, it changed 925, and that rule missed 15 of them: LibreOffice also keeps only 20 decimals, so `5.24560164915884e-14` became `0.00000000000005245602`.
Such floats are now copied too, and marked in a stamped export, which had the same hole.

**What it cannot tell.** A file whose `@marked` column was deleted has no copies. A column that was formatted to fewer than five digits is taken as edited. So is a shorter float, which has no copy, if a spreadsheet saves fewer digits of it than LibreOffice does. Excel was not tried.

**The test.** In `cli/src/tables/round_trips.rs`: `only_what_a_spreadsheet_would_convert_is_marked`, `an_edit_of_a_long_float_goes_in_and_only_a_rounding_is_asked_about`, `small_floats_outlast_being_saved_with_twenty_decimals` and `a_plain_exports_longest_floats_outlast_a_spreadsheet`.
The last was the expected failure. It rounded whole lines, so a second column alone would have made it pass. It now rounds each cell, and expects the refusal, and the exact rows with `--rounded restore`.
Also `text_that_a_spreadsheet_has_spoiled_is_refused` in `cli/src/tables/reader.rs`.

**What it cost.** Other readers of an export see more apostrophes. The lists of month names and units cover English and German.
Nearly every computed `f64` has over 15 digits, so most plain exports with floats gain the `@marked` column, and have each such float twice.
