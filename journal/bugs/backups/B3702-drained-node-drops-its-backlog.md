# B3702. A drained node that restarts deletes the log that it kept for the archive

**Open.** **Found by** the outside check of [KN-14's fix](KN-14-archive-lags-and-may-have-a-gap.md). 495c5681 has it too.

**How it shows.** The archive is away, and a world's three voters are drained and then restarted. Once it is back, 19 of 22 points of that time cannot be restored.

**Cause.** That a copy owes the archive its log (`is_in_debt`, in `node/src/backup/mod.rs`) is known only in memory. A restarted copy with no vote owes nothing, and is dropped with its spool.

**Fix.** None has been tried. A copy could owe whatever its spool holds as it starts.

**Test.** `operator-1/drained_node_restarts.py` in `tests/known-bugs` is expected to fail.
