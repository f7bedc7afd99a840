# B5201. Restarting a drained node destroyed the log that it owed the archive

**Found by** the outside check of the fix for [B4601](B4601-removed-copies-keep-their-memory.md), which caused it. No release has it.

**How it showed.** The archive was away, 100 writes were confirmed, and three nodes were drained and then restarted. When the archive returned, no file had entries 67 to 177, and the drained nodes had logged nothing. The simulator had passed 1,500 seeds.

**Cause.** Such a copy spooled as far as its commit, but trimmed less. So for the first time a spool's file reached beyond the log's base. After a restart the copy spooled the difference again, and since a file is named by its last entry alone, that replaced the whole. And if the archive was back by then, `Spool::send` passed over the file, and the sweep removed it.

**Fix.** B4601's fix is undone, since an outage is milder than a loss. Another try must mend both halves, as by cutting the spool where the log is trimmed.

**Test.** None in CI, since the code has gone. The finder's `drained_in_debt.py`, with `drain wait restart wait` and `drain wait stop back start`, is kept for that try.
