# B308. A sleeping copy refused the local reads that it owed while its world waited

**Found by** the outside test of fleets.

**How it showed.** A world slept. One voter died and another rebooted, so the world waited. A read of the third with `freshness=local` got 503 for all of 20 s. A world that was awake answered at once.

**Cause.** A copy stopped counting as sound when it let go of its state, and became so again only after a quorum's read.

**Fix.** Sleep leaves a copy sound. A local read wakes it, and waits for the load and not for a quorum.

**Other ways.** With only the first half, the read that woke the copy still got 503, since each change of a cut-off copy's status turned away all that waited.

**Test.** `sleep::a_sleeping_copy_answers_a_local_read_while_its_world_waits`.

**Cost.** None.
