# B1305. `rewind --cancel` succeeded after the old world was gone

**Found by** the outside test of stores and rewinds.

**How it showed.** The next publish opened an empty world.

**Cause.** It asked whichever world had the name whether it was fenced.

**Fix.** It fails if there is no such world, or only one without a module, and says where the state is.

**Not done, or failed.** A cancel in time still leaves the spare and the saved file. [B2010](B2010-cancelled-rewinds-file.md) makes them harmless. It has no folder, so it cannot check that the spare is the rewind's own.

**Test.** `restored_settings::a_rewind_that_has_deleted_the_world_cannot_be_cancelled`.

**Cost.** None.
