# K32. Failed calls grew an uncounted copy of the watched tables

**How it showed.** One client watched one row. Calls wrote cold rows and failed, and the node grew by as much as the world's rows weighed.

**The cause.** A mirror shares its leaves with the store until either writes them, and counted only those that changes told it of. A write that is taken back copies a leaf too, and is no change.

**The fix.** The store adds up the leaves of the writes that it takes back, whether a call failed or a unique index refused a row. A view actor counts those with its mirror's own, and starts again when they are too much.

**The test.** `writes_that_are_taken_back_count_towards_starting_a_mirror_again` in `views/src/rows.rs`.

**What it cost.** One more descent for each write that is taken back. The count is high for a leaf that is written again and again, so a world whose calls often fail replaces its mirrors sooner.
