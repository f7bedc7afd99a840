# B611. One harmless folder in the archive stopped `restore --all`

**Found by** the outside test of the operator's tools.

**How it showed.** `lost+found`, a tidied world's empty folder, a world whose first publish was refused, and a fork of the last few seconds each held back every world that trades.

**Cause.** Every folder was taken for a world with a module.

**Fix.** A folder that no world could be named for, or that has no life, is no world. A life with no log, or whose replay ends without a module, is reported as `unopened`.

**Test.** `restore_plans::folders_that_hold_no_world_hold_up_no_restore`.

**Cost.** `backups` replays a world as far as its module, if its recent log has a publish and no later call.
