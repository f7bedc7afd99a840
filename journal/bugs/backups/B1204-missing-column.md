# B1204. A file without an optional column erased it in every row

**Found by.** The outside test of a studio's daily work.

**How it showed.** Taking `guild` out of a sheet made every guild null.

**The cause.** Reading JSON fills in null, and the import could not tell.

**The fix.** From revision 7 an edit says which columns it lacked, and the world refuses it if one has a value. Always refusing would have broken files of new rows that leave out their nulls. Keeping the value would have surprised whoever removed a field in order to clear it.

**The test.** `a_file_that_lacks_an_optional_column_does_not_erase_it`, in `cluster/inputs.rs`.

**What it cost.** Until a world reaches revision 7, every row that lacks an optional column is refused.
