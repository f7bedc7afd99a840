# B1206. A player's name ran as a formula in an exported CSV

**Found by.** The outside test of a studio's daily work.

**How it showed.** LibreOffice showed 3333 for a NUL and `=1111*3`, and for `x;=1111*3;`.

**The cause.** Only the first character was looked at, and only commas got quotes.

**The fix.** Control characters are looked past, and semicolons and tabs get quotes. A formula after one of those or a line break gets an apostrophe too, since a sheet that splits only at semicolons would overlook the quotes.

**The test.** `text_is_never_a_formula_wherever_a_spreadsheet_splits_it` and `generated_tables_come_back_unchanged`, in `cli/src/tables/round_trips.rs`. They use the new writer, so the failure was shown only by the find's script.

**What it cost.** A line such as `- item` inside a text is exported after an apostrophe.
