# B603. An archive that was filled again lacked the mark of a closed world

**Found by** the outside test of the operator's tools.

**How it showed.** The archive was emptied and the nodes sent it all again. After `restore --all`, a guest wrote to a fork.

**Cause.** A copy wrote the mark once, and no survey looked for it.

**Fix.** After each survey a voter compares its facts with the archive's, and writes what is missing (`node/src/backup/facts.rs`).

**Test.** `restored_settings::an_archive_that_is_emptied_gets_a_sleeping_world_again_and_that_it_is_closed`.

**Cost.** A listing and a small read with each survey.
