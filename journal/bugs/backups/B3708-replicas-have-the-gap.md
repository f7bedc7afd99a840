# B3708, B3703. A deletion and a feed do not wait for the log that only replicas have kept

**Open.** **Found by** the outside check of [KN-14's fix](KN-14-archive-lags-and-may-have-a-gap.md).

**How it shows.** The archive is away. The primary has no room to spare and drops log, while both replicas spool it. The archive returns. A plain deletion just then leaves a gap for good (B3708), and `changes --follow` exits for a gap that is filled seconds later (B3703).

**Cause.** The primary sends at once, and a replica only after some intervals. `is_archived`, in `node/src/copy/ending.rs`, is content once a snapshot bridges the primary's gap, and a replica that is removed clears its spool.

**Fix.** None has been tried. A deleted world's copy could stay until it has sent its spool, as one that is moved does.

**Test.** `operator-1/replicas_have_the_gap.py` in `tests/known-bugs` is expected to fail, and shows B3703. With `delete` it sets the scene of B3708, which showed in three runs of three at 8c3baee4, on a very busy machine. It showed in none of three on later builds and a quieter machine, and no change is known to have mended it.
