# B2202. An empty mark of a deletion vouched for any time

**Found by** the outside check of the fixes to restores.

**How it showed.** `restore --at` exited with 0 and 1 of 21 writes, from an archive of 495c5681 that lacked the end of a deleted world's log.

**Cause.** The fix of B607 read such a mark as ending at entry 0, which every log reaches. It had assumed that only a complete archive gets the mark, but a forced deletion writes it too.

**Fix.** An empty mark vouches for nothing. A restore also notes it if a newer mark says that the log went further.

**Test.** `an_empty_mark_of_a_deletion_does_not_say_that_the_log_is_whole`, in `archive/tests/facts.rs`.

**Cost.** None.
