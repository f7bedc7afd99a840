# B3702. A drained node that restarted deleted the log that it kept for the archive

**Found by** the outside check of [KN-14's fix](KN-14-archive-lags-and-may-have-a-gap.md). 495c5681 has it too.

**How it showed.** The archive was away, and a world's three voters were drained and then restarted. Once it was back, 19 of 22 points of that time could not be restored.

**Cause.** That a copy owes the archive its log was known only in memory. A restarted copy with no vote owed nothing, and was dropped with its log and its spool.

**Fix.** A copy that loses its vote in debt logs how far it owes (`Owed`), with its commit, and logs again once it has paid. A process that finds the record takes the debt over, and looks at the archive thoroughly, which sends the spool.
A later era ends the debt, as it does for a running copy.

**Options that were not built.**

- *It owes whatever its spool holds.* That was the first idea. But with the default backlog there is no spool, and the debt is in the log.
- *It owes all that is committed.* That needs no record. But a committed input may be one that no copy can run, and the archive must not have it.
- *It owes up to its proven snapshot.* Its successor may have begun from a later one.

**Tests.** The scenarios `drained_voters_restart_in_debt` and `drained_voters_restart_with_spools`, for the planted bug `restart-forgives-a-debt`. The finder's script showed the gap on b27bd50b, and none with the fix.

**Cost,** by reasoning. Three small records for each move of a copy that archives. An older binary cannot read the new one, so it is written only from revision 7. Until the revision has risen, a restart still drops the debt.

## A restarted copy skipped to a snapshot

One seed in sixteen still left a gap. The drained copies had fallen behind the primary's log while they were down, and each took a snapshot, which replaces the log.
A copy that has no vote and is no longer listed now takes none while it is in debt. The scenario keeps the nodes down for long enough to meet that.
