# B2022. After a restore, an old export brought back deleted rows if the table was empty

**Found by** the outside test of the operator's tools.

**How it showed.** It exported three items, deleted them all, restored the world, and imported the export. They came back. If any row remained, the import was refused.

**Cause.** A restored world has a new nonce, so its own stamps counted as another world's, and those may fill an empty table.

**Fix.** From revision 7, a restore or a rewind tells the new world its ancestors, and their stamps are checked as its own are. A fork has none, so an export may still fill its empty tables.

**Not chosen.** Putting the name in the stamp would refuse an export that fills a world which was published again, and would miss a restore under a new name.

**Test.** `restore_sequels::an_export_from_before_two_restores_brings_no_deleted_row_back_but_fills_a_fork`.
The last step of `inputs::an_export_erases_nothing_in_a_world_that_has_been_restored_under_its_name` had asserted this very bug. It now expects the refusal, and then adds `--overwrite`.

**Cost.** One more step in a restore, and a section in the snapshot. A world remembers its last 256 ancestors, and none from before revision 7.
