# X13. One row of over 64 KiB blocked any migration function on its table

**How it showed.** `` `convert` failed on a row: the module returned more than 65536 bytes ``, although a row may have 1 MiB.

**Cause.** The new row is the function's result, and had the bound of a result that goes into a receipt. Its budget of 1 ms would have been the next limit.

**Fix.** From revision 5 a migration function may return a whole row, and has 64 µs more for each KiB of the old one.

**Test.** `a_migration_function_has_the_room_and_the_time_for_the_largest_row`, in the world's `bulk.rs`.

**Cost.** A step of an upgrade can overrun its slice by one such row, which is 65 ms at most.
