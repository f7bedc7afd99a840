# B9805. A job that a publish moves to another table takes its old cursor along

**Open.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A game moved its purses to a table with another key, in the guide's way: both tables are there for a while, and a later upgrade drops the old one. That publish came while the hourly payday was part way through the old table.
It did not wait. The job went on in the new table from the bytes of the old key, and one payday paid about 240 of 8,000 heroes twice, in 3 runs of 3. With keys that sort the other way it would pass rows over, as in [X11](X11-job-across-a-new-key.md).
In the control the publish comes after the sweep.

**The promise.** `Tx::sweep`: "Every row that exists throughout is visited exactly once". The guide: a job "sweeps the whole table once in each period", and an upgrade that changes its table's keys waits for it.
It takes a module that changes which table a job sweeps, and the guide does not warn of that.

**Cause.** Read. A cursor names its table, but `sweep` (`sdk/module/src/sweep.rs`) cuts the name off unread. The switch waits only for tables whose converted rows have other keys (`Migration::rekeyed`), and a dropped table has no converted rows.

**No fix was tried.** Wait for a job that is part way through a table which the upgrade drops. If the old table stays, only the SDK can tell, and could fail the slice if the cursor names another table that still exists.

**Test.** `modules-6/b9805_cursor_of_another_table.py` is expected to show it.
