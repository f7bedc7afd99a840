# B2302. After one long read, a Rust game's threads kept updates out

**Found by** the outside test of the fixes to modules and clients.

**How it showed.** One read took 200 ms, and four threads with short, overlapping reads then saw no update for six seconds.

**Cause.** The fix to B1401 gave an update priority only for the first 100 ms of its wait.

**Fix.** The update and the readers take turns, each as long as all before it. So some turn outlasts the longest read, and some other outlasts a holder that waits for other threads.

**Test.** `an_update_that_has_waited_for_one_long_read_still_passes_reads_that_overlap` in `sdk/client/src/typed/lock.rs`.

**Cost.** None.
