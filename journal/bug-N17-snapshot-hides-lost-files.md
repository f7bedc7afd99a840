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

**Still open.** A survey does not look for the pieces of a manifest that is already there, and a new primary does not know that the archive had a snapshot.
The last test of `upload.rs` shows the first, and is expected to fail.
