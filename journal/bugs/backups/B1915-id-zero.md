# B1915. Each import added the row with id 0 again

**Found by.** The outside test of clients and connectors.

**How it showed.** Two imports of the ids 0 and 10 left 1, 10 and 11.

**The cause.** The counter numbers a key of 0.

**The fix.** From revision 7 that is refused beside unstamped rows that keep their numbers. It stays for a file of only zeros, and for lines that are added to an export, where it is the safe way to add a row.

**The test.** `a_sheet_that_counts_from_zero_is_not_renumbered`, in `cluster/inputs.rs`.

**What it cost.** A plain file can no longer mix numbered rows with zeros.
