# B3004. An export's `'Total` was stored with its apostrophe

**Found by.** The outside test of the second batch of fixes.

**How it showed.** An unedited export of e74c00ea changed two rows.

**The cause.** The second fix of [KN-19](KN-19-totals-without-a-label.md) no longer needed marks on labels, and dropped them to spare other readers. An import removes just the marks that an export would write.

**The fix.** Labels are marked again. What is marked is a file format, and may not shrink.

**The test.** `an_earlier_releases_export_loses_only_the_marks_that_it_added`, in `cli/src/tables/round_trips.rs`.

**What it cost.** Other readers of CSV see `'Sum`.
