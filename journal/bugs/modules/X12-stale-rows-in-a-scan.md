# X12. A scan gave rows that the same reducer had already changed

**How it showed.** Each of twenty purses gave a coin to the next, and 200 gold became 183.

**Cause.** The SDK fetches rows in batches, and used a batch whatever had been written since.

**Fix.** While a scan is open, the SDK notes the keys that are written in its table. A change to any row but the one in hand drops the rest of the batch. Rows that are inserted
meanwhile are left out, and the row in hand does not come again if it is moved along an index. Both used to depend on where a batch happened to end.

**Test.** `a_scan_gives_each_row_once_and_as_it_is_when_it_is_reached`, in the world's `payroll.rs`.

**Cost.** A loop that writes to its own table packs a key for each write, and one that writes to other rows fetches a row at a time, so both use more of their budget. A module must be built again to get the fix.
