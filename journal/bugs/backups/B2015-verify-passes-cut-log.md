# B2015. `verify` passed a folder whose log ended far short of its own snapshot

**Found by** the second outside test of the operator's tools.

**How it showed.** With half of a log cut off, it said that nothing was damaged.

**Cause.** It compared only the snapshots that the replay passed through.

**Fix.** A snapshot beyond the log's last entry is a problem. The commands that read a running node's folder do not count it as one, since they may read the log before the snapshot is written.

**Test.** `verify::a_log_that_ends_before_its_snapshot_is_named`.

**Cost.** A node that dies between writing a snapshot and writing the log that leads to it leaves the same files. That folder fails too, since its snapshot cannot be checked, and the message gives both causes.
