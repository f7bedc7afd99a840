# KN-18. A node could read a flipped bit in a quiet directory for five minutes

**Found by** reading the journal. A second reader rejected the argument that nothing could be done.

**How it showed.** A directory is audited at each change. Between changes it was audited like any world, and once it had been quiet for a while that was every five minutes, though every request reads it.

**Cause.** Whether a world is in use was judged by what reaches its replicator. Reads of the directory never do.

**Fix.** Every copy that is awake is audited every 10 to 15 s, with its indexes. What is left is [WEAK-6](../storage/WEAK-6-corrupt-memory-answers-wrongly.md), as for any world.

**Test.** The scenario `flipped_in_a_quiet_directory`.

**Cost.** About 2 ms for each pass, with 4,000 worlds.
