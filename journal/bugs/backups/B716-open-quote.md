# B716. An open quote in CSV swallowed the next rows, and `--replace` deleted them

**Found by.** The outside test of SQL and its connectors, and as B1205 the test of a studio's daily work.

**How it showed.** One missing quote put three rows into one cell, and the import succeeded.

**The cause.** The `csv` crate takes any text, so a later cell's opening quote closed the first. A sentinel caught only a quote that ran to the end of the file.

**The fix.** `tables/records.rs` checks the quotes in each record's own text, and the sentinel is gone. A quote after a space is refused too, since it would be stored.

**The test.** `a_quote_that_is_out_of_place_swallows_no_rows`, in `cli/src/tables/reader.rs`.

**What it cost.** One more pass over each record.
