# B8318. `verify` passed a folder whose unsent log was damaged

**Found by** the outside test of backups at 2f4e801e.

**How it showed.** While the archive was away, a bit was flipped in a stopped node's `unsent-…` file. `verify` said that nothing was damaged.

**Cause.** It read only the log and the snapshots, and that stretch is in neither.

**Fix.** It reads each file of the spool as the node would to send it. A fault is its world's, even if the folder has no copy of that world any more.

**Test.** `verifying_names_a_damaged_file_and_changes_nothing`, in `archive/tests/spool.rs`.

**Cost.** One read of the spool.
