# B623. `recover` did not say that it gave up a whole world, or opened a closed one

**Found by** the outside test of the operator's tools.

**How it showed.** After the directory's loss was accepted, a world that the surviving node had never heard of was gone, and guests could write to one that had been closed meanwhile. Neither was mentioned.

**Cause.** `recover` walked only the worlds that the nodes listed.

**Fix.** It compares the directory with the archive (`cli/src/recover/directory.rs`). It names each undeleted world of this cluster that is not listed, with the command that restores it, and each whose settings are newer there.
It closes again those that were closed, as soon as the directory serves. Without an archive nothing knows of them, and it says so.

**Test.** `lost_directory::recover_names_a_world_that_the_directory_gives_up_and_closes_a_closed_one_again`.

**Cost.** About five requests to the archive for each listed world before the directory goes on, 32 worlds at a time, and as many for each name afterwards.
