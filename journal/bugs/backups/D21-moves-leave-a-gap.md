# D21. Moving a world's voters while the archive failed left a gap, and no `ArchiveGap`

**How it showed.** Three nodes were drained in turn during an outage. A write from the outage could not be restored, and `forsaken` was 0 everywhere.

**Cause.** A copy that lost its seat forgot its debt. Its successor gave up all that lay before its own log, and did not count that.

**Fix.** A leaver stays, with its log, until the archive has what it owed when it lost its seat. A primary that finds the archive to end before its
own log begins counts a gap, which covers a leaver that is switched off or restarted meanwhile.

**Test.** `archiving::voters_that_are_moved_…` and `archiving::the_gap_is_counted_…`.

**Cost.** During an outage a drained node keeps its copies, and their memory. A gap is counted even if a replica then fills it.
