# B9872. A job took its cursor into a new table that had been given its table's name

Found by [the outside check of shared instances](../../runs/outside-check-of-shared-instances.md), as a gap in the fix of [B9805](B9805-cursor-of-another-table.md).

**How it showed.** One publish renamed `purse` to `old_purse`, and added a `purse` with another key. It did not wait for the payday, which then paid 226 to 269 of 6,000 heroes twice, in 3 runs of 3.

**Cause.** A cursor knows its table by name, so the SDK took the new table for the one that it had begun. An upgrade waited only for tables that it dropped or gave other keys.

**Fix.** From revision 9, an upgrade also waits for the jobs in a table whose name it gives to another.

**Test.** `an_upgrade_waits_for_a_job_in_a_table_whose_name_it_gives_to_another`, which also shows that revision 8 does not wait.
