# B610. A restore to the time that was printed for a write left that write out

**Found by** the outside test of the operator's tools.

**How it showed.** `restore --at` with the `to` of `backups` lacked the last write.

**Cause.** Times were printed to the millisecond, and read to the microsecond.

**Fix.** They are printed to the microsecond.

**Not done, or failed.** Reading a time as the end of its millisecond was rejected, since it would keep later transactions too.

**Test.** `restore_plans::a_restore_to_the_time_that_is_printed_for_a_write_has_that_write`.

**Cost.** Printed times are three digits longer.
