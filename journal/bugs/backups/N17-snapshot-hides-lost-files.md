# N17. A new snapshot hid that the archive had lost its files

**How it showed.** `archiving::an_archive_that_loses_its_files_…` failed now and then: the archive was taken away just as the world
saved a snapshot, and no alarm rang.

**Cause.** A survey starts from the newest manifest and trusts it. One that arrived before the next survey hid that all the past had
gone. If the files went during its upload, it was even listed without its first pieces.

**Fix.** An upload ends by looking at what is there. If pieces are missing, it takes its manifest back and is tried again. If the archive
had snapshots and now has only this one, that is reported. Both ring the alarm until the next try. A primary forgets that the
archive had a snapshot only once the alarm rings: a survey can also fall short in silence, as when a replica adds a segment during it.

**Test.** Both tests of `crates/archive/tests/upload.rs`, the one in `archivist/snapshots.rs`, and the one above, which is unchanged.

**Cost.** Two more listings for each archived snapshot.

## What that left

**How it showed.** By reading. No alarm rang if the pieces of the newest snapshot went and its manifest stayed, or if the past went just as a
new primary sent its first snapshot.

**Cause.** A survey took a manifest for a snapshot, and knew nothing of the survey before it.

**Fix.** A survey looks for every piece of the newest snapshot, and the primary sends its own in place of a broken one. Each copy also checks
that what its last survey found is still there, unless the retention has passed it.

**Test.** The last two tests of `cluster/archive_losses.rs`, and the last of `upload.rs`.

**Cost.** Each survey reads up to two manifests, and makes about six more listings, two of them of a period's pieces. Nodes that are given
different retentions may ring the alarm for a round when one of them prunes.

## And what that left

**How it showed.** No alarm rang if the archive was emptied while every voter was down. It passed for one that had just been turned on.

**Cause.** What a copy last found was only in its memory.

**Fix.** A copy records in its log how far the archive could restore its world, whenever that changes, and so ahead of any trim that relies on it. Its first
survey after a start is held against that. A loss is reported even if the alarm was ringing already for another reason.

**Test.** `archive_losses::an_archive_that_is_emptied_while_every_voter_is_down_raises_the_alarm`. The one after it shows that a restart alone rings nothing.

**Cost.** A new kind of record in log format 5, of some 20 bytes, for each round in which a copy has had something to archive. Nodes that are moved to an empty
archive ring for one round, since the past is indeed not there.
