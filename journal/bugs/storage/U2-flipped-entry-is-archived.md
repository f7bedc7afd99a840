# U2. A bit that flipped in a committed entry went into the archive

**How it showed.** All three copies stayed right and no alarm rang, but the archive could not be restored, and `sql --at` gave a wrong
value.

**Cause.** The archive was sent entries from memory, and its checksum was made only then. (That a replay answered before its next comparison
is a second cause, with a fix of its own.)

**Fix.** The [seal](U1-flipped-entry-outvotes.md) is checked when the archivist takes an entry from the log, again in the compressed
segment before that is put, and whenever a segment is read.

**Test.** `an_entry_in_which_a_bit_has_flipped_is_not_archived`, and the simulator's fault `EntryFlip`.

**Cost.** The archive's thread decompresses each segment once before it sends it.

## A replay to a point was not checked

**How it showed.** A bit had flipped in an archived entry. A restore to the end failed, but `sql --at 5` and `restore --at 5` gave the wrong value.

**Cause.** A replay stopped reading at its point, so what it had run since the last comparison was never checked.

**Fix.** It reads ahead for the next round on which two copies agree, keeps the state at the point, and runs a twin as far as that round. Copies have run all of that, so it is not poison.
If the recording has no such round it runs nothing more. A refusal names the last position that was borne out, and that one can be restored.

**Test.** `a_replay_to_a_point_is_checked_by_the_next_comparison_…`, in the stories of `past`.

**Cost.** About a quarter of a second of play is replayed besides. A point in the middle of a tick takes two replays.

**The original case, run again.** The primary now exits, so the script starts it again. The archive then restored, and `sql --at` and `restore --at` gave the right value.
