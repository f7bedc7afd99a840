# KN-54. `import --piecemeal` of another world's export stopped after its first part

**Found by.** The check of the promises at revision 6.

**How it showed.** The table was left partly filled.

**The cause.** Such rows may fill an empty table, and only the first piece found it so.

**The fix.** The command tells later pieces that it was. From revision 7 they may add rows, and still overwrite none that has changed.

**The test.** `another_worlds_export_fills_an_empty_table_piecemeal_and_overwrites_nothing`, in `cluster/imports.rs`.

**What it cost.** One count before the import.
