# K24. The archive had a gap although peers had the entries

**How it showed.** While the archive was away, each of three logs was damaged in a different entry, from before the world's snapshot. Every
entry was still on two disks, and the archive never got those up to the first hole.

**Cause.** A copy sends what the archive lacks before it drops it. But that rule covered only the log proper, which begins after the last hole.
The entries before a hole were kept only to be lent, no copy with a later snapshot asked for them, and the next trim dropped them.

**Fix.** The rule now covers all that a copy holds. Each voter sends the runs before its holes, unless the archive has them, and trims nothing
until then (`archivist/salvage.rs`). They are given up like the rest if the backlog fills. No message was added. The simulator no longer excuses
a gap after three different holes.

**Test.** `archive_losses::entries_from_before_a_hole_are_archived_although_no_copy_fills_its_hole`.

**Cost.** A listing for each segment's worth of such entries. The primary may count a gap that a replica fills a few intervals later.
