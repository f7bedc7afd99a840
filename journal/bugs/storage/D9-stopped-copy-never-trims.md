# D9. A copy that had stopped kept every entry, until its node died

**How it showed.** A node was restarted with too old a revision. After 600 MB of play on one row it had 572 MB of log, and 802 MB of memory.

**Cause.** A log was trimmed only up to a snapshot of the copy's own state, and a copy with no state still logs and votes.

**Fix.** A copy that its process will never run, because it is too old or has been rebuilt too often, fetches a peer's proven snapshot once its
log is as long as a running copy's may be. It stores that without loading it, trims up to it and removes the last (`keeper/storing.rs`). To take no more
entries would have cost the world its vote, and to trim on a peer's word would have cost it a disk. The same play now leaves about 120 MB of log.
It also fetches one when it is too far behind for the primary's log. At first it did not, and so never logged or acknowledged anything again.

**Test.** `revisions::a_copy_that_cannot_run_its_world_trims_its_log_and_still_holds_the_world`, and `divergence::a_copy_that_has_been_rebuilt_too_often_…`.

**Cost.** Such a copy fetches what has changed in the snapshot, each time that its log has grown by three times `--snapshot-log-bytes`. It relies on
being able to read the manifest, as it does to learn that it is too old.
A node that is too old for the directory as well cannot learn the archive's name. With an archive it therefore trims only once its backlog is full, and raises `ArchiveGap`.
