# B1602. An import was refused if two rows traded the values of a unique column

**Found by.** The search for cousins of the last round's faults.

**How it showed.** A valid table could not replace the old one.

**The cause.** Each row was checked against rows that the import had yet to change.

**The fix.** From revision 7 a row that conflicts gives up its old version, and is written after the others.

**The test.** `imported_rows_may_trade_unique_values_but_not_share_one`, in `cluster/inputs.rs`.

**What it cost.** None.
