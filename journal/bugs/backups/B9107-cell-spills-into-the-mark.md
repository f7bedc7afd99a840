# B9107. A cell that spilled under `@marked` lost its end

**Found by** the outside test of connectors at 2f4e801e.

**How it showed.** The line `2,Bow,1,250`, added to a plain export whose header ends in `price,@marked`, stored the price 1.

**Cause.** Any text under `@marked` was taken for an earlier release's sign.

**Fix.** That cell must be empty, or begin with one of the two signs that releases have written. Any other is refused, with the advice to quote the cell.

**Test.** `a_cell_that_spills_under_the_exports_own_column_is_refused`, in `cli/src/tables/reader.rs`.

**Cost.** None. A last cell that ends in `,yes` still cannot be told from a sign.
