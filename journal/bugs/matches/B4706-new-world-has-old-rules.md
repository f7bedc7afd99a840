# B4706. The first requests to a new world or match were packed by the rules of the first revision

**Found by** the outside check of the core. Release 495c5681 has it too.

**How it showed.** Straight after a first publish or a match's announcement, an import with two rows of one key was taken and lost a row, a sound one had no `counts`, and a write by SQL got 503.

**Cause.** A gateway took the world's revision from its copy's status. That comes by way of the replicator, and so may be later than the catalog and the answer.

**Fix.** A catalog says at which revision its world was when it was made, and the gateway takes the later of the two. Whatever is packed against a schema thus goes by rules that are at least as new.

**Another way,** not built. The directory's revision would do for a new world, but in an upgrade it is ahead of the worlds, which would refuse what was packed for it.

**Test.** `a_write_goes_by_the_revision_of_a_catalog_that_has_come_before_the_status` in `node/tests/greetings.rs`. It covers the gateway's half. Only the finder's script has shown the executor's.

**Cost,** reasoned. None.
