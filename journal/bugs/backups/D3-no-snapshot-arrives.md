# D3. A busy world never got a snapshot into the archive, and no alarm rang

**How it showed.** With a slow store, 118 snapshots were taken in two minutes and none was archived. The status said that all was well, and nothing could be restored.

**Cause.** An upload held nothing, so the node removed its packs, and that error was swallowed. The alarm knew only of requests that failed.

**Fix.** The shelf keeps the files of the snapshot that is being sent, but not the log after it. The alarm goes by the outcome: every twelfth round a copy surveys
how far the newest snapshot and the log lead, and rings if that is short of the archive's end, or if an entry stays unrestorable for 30 s beyond its interval.
What it finds missing it sends again.

**Test.** `archiving::a_snapshot_arrives_although_…` and `archiving::an_archive_that_loses_its_files_…`.

**Cost.** The primary's disk may hold one more snapshot during an upload. A survey is three listings, once a minute on a primary by default, and one last when the world falls idle. Files that are removed after that are missed until it is played again.
The planted `archive-ignores-failure` now also keeps a survey from sending anything again, since that would mend it.

**Found later.** A deletion went by what had once been sent, so an idle world whose files had gone was deleted with no backup. It now waits for a survey
of its own, and until the world could be restored (`archiving::a_world_is_not_deleted_on_the_strength_…`).
