# B4905. `restore --all --at` left out a world that was deleted after the time, at revision 6

**Found by** the outside test of the operator's tools.

**How it showed.** An idle world was deleted by mistake. A restore of every world to an earlier time exited with 0, and listed it as deleted.

**Cause.** Before revision 7 the mark of a deletion is empty, which read as time 0.

**Fix.** The store's date of the mark's file stands in for the time. A date after `--at` counts only if some of the life's log is dated before, since every file of a copied archive is new. The world is then restored like any other, which at that revision takes `--assume-idle`.

**What has no fix.** If the dates say nothing, a deletion before the time and one after it leave the same bytes. Such worlds are left out as before, and a note names them. Failing for each was rejected: a copied archive may have thousands of ended matches, and each would have to be named in `--except`.

A copy that is made bit by bit dates a mark by the run that brought it, so a world that was deleted shortly before the time may come back. A store that dates to the second may put a deletion up to a second early.

**Test.** `restore_peers::a_world_that_was_deleted_after_the_time_comes_back_at_revision_6`.

**Cost.** With `--at`, two requests for the date of each empty mark, and a search of the log's dates if that is late (reasoned).
