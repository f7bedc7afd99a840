# B1203. An export that a spreadsheet had saved overwrote long ids

**Found by.** The outside test of a studio's daily work.

**How it showed.** Three ids in a text column all became `7.6561198E+016`.

**The cause.** Only formulas were marked as text.

**The fix.** `tables/marks.rs` also marks what would become a number, a date or a boolean, in text, bytes and identities, and a stamped export marks floats of over 15 digits. An import refuses unmarked text that looks rounded, or like `#N/A`. Long integers are not marked, since other programs read them, and a rounded one is refused. The old advice, to format it as a number, would have stored the rounded value, and is changed.

**The test.** `only_what_a_spreadsheet_would_convert_is_marked` in `cli/src/tables/round_trips.rs`, and `text_that_a_spreadsheet_has_spoiled_is_refused` in `cli/src/tables/reader.rs`.

**What it cost.** Other readers of an export see more apostrophes. The text `'007` in an older file loses its own. The lists of month names and units cover English and German.
