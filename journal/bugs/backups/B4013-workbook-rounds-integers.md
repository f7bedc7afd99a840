# B4013. An export that was kept as a workbook came back with its times and long ids rounded

**Found by** the outside check of clients and files at b27bd50b. 495c5681 has it too.

**How it showed.** LibreOffice saved an export as `.xlsx`, and later as CSV. The import changed 186 rows of 200, though no one had edited them. The id 4503599627370497 became 4503599627370500.

**Cause.** [B1203's fix](B1203-spreadsheet-rounds-ids.md) relied on a rounded integer having an exponent. A workbook keeps 15 digits, and LibreOffice writes any integer below 2⁵³ without one. A time in microseconds has 16.

**Fix.** An integer of more than 15 digits ([B4407](B4407-round-id-is-not-marked.md)) is treated as a long float is. A stamped export marks it as text, and a plain one copies it to `@marked`, so that an import refuses its rounding and offers `--rounded`.
A number inside a list or a struct is text to a spreadsheet already.

**Left.** An export of an earlier release has neither sign, so its rounded times still look like edits.

**Tests.** `times_and_long_ids_outlast_a_workbook` and the next, in `cli/src/tables/round_trips.rs`. The first was seen to fail.

**Cost.** Nearly every time in a stamped CSV export has an apostrophe, and nearly every plain one with times gains `@marked`. A formula cannot add to a marked time until its apostrophe is removed. That is reasoned.
