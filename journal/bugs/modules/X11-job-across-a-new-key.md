# X11. A job ended early when an upgrade changed its table's key

**How it showed.** A key went from `u32` to `u64` during a payday, and 4,652 of 5,000 purses were never visited.

**Cause.** A cursor is the bytes of a key, and was used as a bound among keys of another shape. It cannot be converted, since the new keys may be in another order.

**Fix.** A cursor names its table, and a migration counts the rows whose keys it changes. From revision 5 the switch waits while a job is part way through such a table.
After five minutes, or at once in a paused world, the upgrade fails and says why. A cursor that an earlier SDK wrote names no table. At first it was recognised only in a column called `cursor`, so other modules kept the bug. Now any bytes in a timer count that have the shape of one of the changing keys.

**Test.** `a_job_visits_every_row_once_though_an_upgrade_widens_its_tables_key` in the cluster tests, and three stories in the world's `payroll.rs`.

**Cost.** Such an upgrade takes as long as the job, and also waits for a timer whose bytes only look like such a key. While it waits, it reads the timer tables that have a column of bytes ten times a second. A cursor is longer by its table's name and five bytes.
