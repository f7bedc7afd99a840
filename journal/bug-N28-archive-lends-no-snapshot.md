# N28. A world waits for a snapshot that its archive could give

**This is open, and no fix has been tried.**

**How it showed.** One copy was far behind, one was away, and the third had lost its snapshot's files. The world stayed down, although `sql --at` rebuilt its state from the archive.

**Cause.** A copy takes a snapshot only from a peer.

**A fix to try.** Let it take the archive's, which is proven, and the log from there.

**Test.** `tests/known-bugs/promises/archive_lends_no_snapshot.py`, which is expected to fail.
