# B8709. Going back to f116f0ee during an outage of the archive left a gap for a while

**Found by** the outside test of upgrades at 2f4e801e.

**How it showed.** Nodes that were held at revision 7 spooled their log, and went back to f116f0ee. Each kept its last file unsent until its log was trimmed again, and a restore to a write in that file failed meanwhile.

**Cause.** That release sends the files whose names sort no later than `unsent-ID-BASE`. The newer names went on after the last entry's number, so one that ended just at the base sorted later.

**Fix.** A segment's name begins with the entry before its last, and has its span further on, in a field that 2f4e801e skips. So the names need no revision, and each of the three releases sends them all.

**Test.** `a_release_before_revision_8_sends_just_the_segments_that_its_log_has_left_behind`, in `archive/tests/spool.rs`.

**Cost.** If 2f4e801e drops such a file, it reports the gap as ending one entry early.
