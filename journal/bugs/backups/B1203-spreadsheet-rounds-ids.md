# B1203. An export that a spreadsheet had saved overwrote long ids

**Found by.** The outside test of a studio's daily work.

**How it showed.** Three ids in a text column all became `7.6561198E+016`.

**The cause.** Only formulas were marked as text.

**The fix.** `tables/marks.rs` also marks what would become a number, a date or a boolean, in text, bytes and identities, and a stamped export marks floats of over 15 digits. An import refuses unmarked text that looks rounded, or like `#N/A`. Long integers are not marked, since other programs read them, and a rounded one is refused. The old advice, to format it as a number, would have stored the rounded value, and is changed.

**Left.** **Open** for `--plain` floats. A spreadsheet turns `0.30000000000000004` into `0.3`, which is also what a designer may type, so an import cannot mend it.
This page first argued that no fix exists. A second reading refuted that: an export could put the exact value in `@marked`, and an import refuse its rounding. That has not been built.
Nearly every computed `f64` has over 15 digits, so almost every plain export with floats would gain the column. An export with stamps, or as JSON, is exact. `a_plain_exports_longest_floats_outlast_a_spreadsheet` is expected to fail.

**The test.** `only_what_a_spreadsheet_would_convert_is_marked` in `cli/src/tables/round_trips.rs`, and `text_that_a_spreadsheet_has_spoiled_is_refused` in `cli/src/tables/reader.rs`.

**What it cost.** Other readers of an export see more apostrophes. The lists of month names and units cover English and German.
