# B2802. `restore --all` lost the last messages of a match that had just ended

**Found by** the third outside test of the operator's tools.

**How it showed.** A match paid its stake back to a hub and was deleted, and the cluster was lost. The restored hub had paid the stake, and never got it back.

**Cause.** A deletion completes the world's archive at once, while its peers' are an interval behind. Deleted worlds were left out unread.

**Fix.** Those that were deleted after, or up to 30 s before, the time to which every other archive is whole are replayed. One that has heard from another beyond where that stands goes back to agree with it, and is restored.
Having a deletion wait for its peers' archives was not chosen, since one failing archive would then keep every match from ending.

**What the seeded test then found.** Seed 100 lost a crate. A deletion is dated by the nodes' clocks, which were ten minutes behind the restored worlds' time, so the match seemed to have ended long before.
The time is now no later than the last heartbeat's, and is worked out for each cluster (`so_it_does_if_the_clocks_were_behind_the_worlds_time`).
With such clocks, a peer's archive that is also more than 30 s behind can still hide a match.

**Test.** `restore_sequels::a_world_that_was_deleted_comes_back_if_its_peers_archive_lacks_its_last_message`, and `restore_seeds`.

**Cost.** The matches of the last half minute are replayed.
