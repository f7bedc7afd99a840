# B1203. An export that a spreadsheet had saved overwrote long ids

**Found by.** The outside test of a studio's daily work.

**How it showed.** Three ids in a text column all became `7.6561198E+016`.

**The cause.** Only formulas were marked as text.

**The fix.** `tables/marks.rs` also marks what would become a number, a date or a boolean, in text, bytes and identities, and a stamped export marks floats of over 15 digits. An import refuses unmarked text that looks rounded, or like `#N/A`. Long integers are not marked, since other programs read them, and a rounded one is refused. The old advice, to format it as a number, would have stored the rounded value, and is changed.

**Left, for `--plain` floats.** A spreadsheet turns `0.30000000000000004` into `0.3`, and no import can mend or refuse that. The saved file is byte for byte the one that a designer makes by typing 0.3,
whatever else the export had put beside the cell, and that must be stored. So the cell itself would have to stop being a number. Nearly every computed `f64` has over 15 digits, so that would break almost every
program that reads floats from a plain export, for an error below one part in 10¹⁴. An export with stamps, or as JSON, is exact. `a_plain_exports_longest_floats_outlast_a_spreadsheet` is expected to fail.

**The test.** `only_what_a_spreadsheet_would_convert_is_marked` in `cli/src/tables/round_trips.rs`, and `text_that_a_spreadsheet_has_spoiled_is_refused` in `cli/src/tables/reader.rs`.

**What it cost.** Other readers of an export see more apostrophes. The lists of month names and units cover English and German.
