# WARN-7. `node lost` skipped its comparison with an archive in S3, unless it was told where that was

**Found by** the review of the manual's warnings at 2f4e801e.

**How it showed.** A survivor had an old disk, and the store had the writes that it lacked. `reprise node lost a`, from a shell without the store's keys, said only that the archive was not compared. The world went on without them.

**Cause.** The command read the archive itself, which takes the store's address and keys. The nodes have both.

**Fix.** Unless the command has been given an archive, or has the nodes' folder, it asks the nodes where each waiting world's archive ends (`GET /v1/archive-end`). The same function reads it in either place.

**If the archive is down,** the command still goes on, since play never waits for it. Each primary compares its log with the archive once that answers, leaves the life that has the lost writes whole, and rings `ArchiveFailing`.
That was so already, and now has a test, and a line in the command's output. The world does not stop then, which is [WEAK-2](WEAK-2-restored-memory-or-two-old-disks.md).

**Tests.** `loss_reports::node_lost_has_the_nodes_read_a_store_and_a_loss_that_it_accepts_begins_an_era`, and `an_archive_that_was_down_for_node_lost_shows_the_loss_when_it_returns`.

**Cost.** None.
