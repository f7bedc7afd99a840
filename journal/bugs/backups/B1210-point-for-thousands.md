# B1210. In a file with tabs, `1.250` beside `0,5` was imported as 1.25

**Found by.** The outside test of a studio's daily work.

**How it showed.** The value was a thousand times too small.

**The cause.** A point was doubted only with semicolons, and each cell was judged alone.

**The fix.** Such a number is refused if the file has a decimal comma anywhere. With tabs or bars it also needs another number that shows a decimal point.

**The test.** `a_point_that_may_mark_thousands_is_a_fraction_only_if_the_file_shows_so`, in `cli/src/tables/reader.rs`.

**What it cost.** A file with tabs whose fractions all look like `1.250` needs `--decimal point`.
