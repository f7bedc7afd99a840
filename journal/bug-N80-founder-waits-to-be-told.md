# N80. A founder that was put back led alone although the voters had reached it

**How it showed.** In an attack on the fix for [N56](bug-N56-learner-keeps-twin-entries.md), in the replication crate. A founder was put back to its time alone. The voters' primary reached it,
and its answer was lost. Half a second later it led alone, and committed entries that the world never had.

**Cause.** The primary's message named the growth, but the founder started again only when told to. That took its own answer and a further message.

**Fix.** A lone voter that has logged no change starts again as soon as any message names a growth of its era or a later one (`Group::has_forgotten`). The sender would have told it the same.
A confined reader's word for a growth is not taken. No quorum rule changes.

**Test.** `lone::a_founder_that_is_put_back_starts_again_on_first_hearing_of_the_growth`, in the replication crate. It has not been shown on real nodes.

**Cost.** None.
