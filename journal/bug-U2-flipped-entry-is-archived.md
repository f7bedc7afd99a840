# U2. A bit that flipped in a committed entry went into the archive

**How it showed.** All three copies stayed right and no alarm rang, but the archive could not be restored, and `sql --at` gave a wrong
value.

**Cause.** The archive was sent entries from memory, and its checksum was made only then. (That a replay answered before its next comparison
is a second cause, with a fix of its own.)

**Fix.** The [seal](bug-U1-flipped-entry-outvotes.md) is checked when the archivist takes an entry from the log, again in the compressed
segment before that is put, and whenever a segment is read.

**Test.** `an_entry_in_which_a_bit_has_flipped_is_not_archived`, and the simulator's fault `EntryFlip`.

**Cost.** The archive's thread decompresses each segment once before it sends it.
