# B2802. `restore --all` lost the last messages of a match that had just ended

**Found by** the third outside test of the operator's tools.

**How it showed.** A match paid its stake back to a hub and was deleted, and the cluster was lost. The restored hub had paid the stake, and never got it back.

**Cause.** A deletion completes the world's archive at once, while its peers' are an interval behind. Deleted worlds were left out unread.

**Fix.** Those that were deleted after, or up to 30 s before, the time to which every other archive is whole are replayed. One that has heard from another beyond where that stands goes back to agree with it, and is restored.
Having a deletion wait for its peers' archives was not chosen, since one failing archive would then keep every match from ending.

**What the seeded test then found.** Seed 100 lost a crate. A deletion is dated by the nodes' clocks, which were ten minutes behind the restored worlds' time, so the match seemed to have ended long before.
The time is now no later than the last heartbeat's, and is worked out for each cluster.

**What was left.** With such clocks, a peer's archive that was also more than 30 s behind still hid a match, and so did any `--at`. The rule that was missing is that a world's time is never compared with a clock's alone.

- What a peer's archive lacks came after the last time at which a majority of its voters saw it whole, by the same clocks that date a deletion. A busy world's archive never catches up, so its voters had never named such a time.
  Each now notes where its log ends at a heartbeat, and names that time once the archive has come so far.
- If they have named none, the world's own time is taken only if it is close to their last heartbeat's, as a new world's is. Otherwise every deleted world of that cluster is replayed.
- What a restore undoes of a peer's archive is in that archive. Every deleted world that it names there is replayed, whatever its date.

To replay every deleted world always would need no clock. It was not chosen, since nothing removes ended matches, and one damaged old folder would fail every restore.
The voters' clocks are still taken to be within 30 s of each other.

**Test.** `restore_sequels::a_world_that_was_deleted_comes_back_if_its_peers_archive_lacks_its_last_message`, the two tests after it, and `restore_seeds`.

**Cost.** The matches of the last minute or two are replayed. With `--at` and any deleted world, the logs of worlds that exchange messages are read to their ends. Neither was timed.
