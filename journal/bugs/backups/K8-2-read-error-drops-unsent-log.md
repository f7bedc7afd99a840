# K8-2. One failed read deleted a file of unsent log

**Found by** reading, as the known faults of 2f4e801e were listed.

**How it showed.** In a test, one `EIO` or `ENOMEM` from the spool's file counted as damage. The file was removed, and the archive had a gap unless another voter had that log.

**Cause.** `Spool::read` turned every error of reading into "damaged", so that a bad sector could not hold up the rest for good.

**Fix.** It reads as the log and the snapshots do, through `wal::sectors`. A sector is bad only if it fails with `EIO` again and again on a disk that still syncs. Any other failure is an error, and the file is tried again.

**Test.** `a_read_that_fails_drops_nothing_unless_the_sector_is_bad`, in `archive/tests/spool.rs`.

**Cost.** A file that always fails with another error holds up its world's spool until it is removed.
