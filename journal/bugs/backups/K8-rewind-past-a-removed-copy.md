# K8. A rewind undid acknowledged calls if the copy that ran them had been removed

**How it showed.** A read copy with a fixed binary answered players beyond a poison input, and was then removed. The rewind went
ahead without `--accept-loss`.

**Cause.** It asked only the copies that were listed, and a removal left no trace.

**Fix.** The directory notes every copy that it takes away, whichever rule does it. The primary clears the note once no such copy
follows it, and it has run an entry that it logged after that (`replicator/departures.rs`). Until then a rewind counts the note as
a risk.

**Test.** The scenario `removed_copy_has_shown_the_poison` (with the planted bug `rewind-past-departed-copy`), and the two tests
of removed copies in `rewinds`. The simulator's check has lost its exception.

**Cost.** A table and a rule in the directory, from revision 5. A few more entries for each move. A world that stops within some
seconds of a move needs `--accept-loss`.

**Found on review.** A copy that was cut off when it was removed and vouched for could come back, out of the directory's reach. The primary
sent it the log, and the rewind undid what it had shown. A primary now sends nothing to a copy that has been vouched for, until its
node's pings show that it has heard of the removal. Test: the scenario
`removed_copy_comes_back` (with the planted bug `feed-removed-copy`).
