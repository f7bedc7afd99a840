# N27. A wrong event, or a wrong write that is overwritten, is never caught

**This is open, and no fix has been tried.**

**How it showed.** One copy was made to run one call differently, and the next call overwrote its row. Its watcher was sent a wrong event, and the copy was never doubted.

**Cause.** Copies compare hashes of their states, in which neither leaves anything.

**A fix to try.** Compare a running hash of every change and event too. It must be in snapshots, so it takes a revision.

**Test.** `tests/known-bugs/queries/wrong_write_is_never_caught.py`, which is expected to fail.
