# B2205. Importing an older CSV export removed apostrophes from its text

**Open.** It is fixed only for exports with stamps.

**Found by.** The outside test of the fixes, beside the last release.

**How it showed.** `'99` became `99`.

**The cause.** The fix of [B1203](B1203-spreadsheet-rounds-ids.md) marks more text, and a file did not say which rule had written it.

**The fix.** An export marks its stamps too. A row whose stamp has no mark is read by the narrow rule. An older `--plain` export has no stamps, so nothing tells its `'99` from a marked `99`, and it still loses the apostrophe.

**The test.** `a_stamp_without_a_mark_shows_that_its_rows_apostrophes_are_text`, in `cluster/inputs.rs`.

**What it cost.** A stamp in CSV begins with an apostrophe.
