# TIDY-1. A copy that waited for memory removed the world's only sound snapshot

**Found by** CI, in `archive_loans::a_primary_takes_its_state_back_from_an_attempt_that_hangs_once_the_third_is_lost`. No release had it.

**How it showed.** A primary whose proven snapshots were damaged saved its state, and let go of it to make room. When it wanted the state back, that snapshot was gone, and the world never served again.
With three such tests on two cores, it happened in 2 runs of 12.

**Cause.** Since 14146c53, a copy that waits for memory stores its peers' snapshots, and tidies its folder. This one was waiting to load an old proven snapshot, which it had not yet found to be damaged. It kept only the proven ones.

**Fix.** A waiting copy tidies only once a whole snapshot has come from a peer.

**Test.** `storing::tests::a_copy_that_waits_to_load_an_unread_snapshot_removes_no_other` gives that part of a copy its turns, and always fails without the fix. There is also the one that found it, which meets the wait only on a busy machine. With the fix, 34 such runs of 35 passed. In the other the scene never came about: the primary did not give way, and the world served on.

**Cost.** None.
