# B1908. A CSV export beside a rename had an empty column

**Found by.** The outside test of clients and connectors.

**How it showed.** Every `clan` was empty, and the command succeeded.

**The cause.** The header came from a later schema than the rows.

**The fix.** The export fails unless the rows have just the header's columns.

**The test.** `an_export_fails_if_a_column_is_renamed_between_its_rows_and_its_header`, in `cluster/in_doubt.rs`.

**What it cost.** None.
