# B9706. Once the directory had accepted a loss, no replaced life was ever marked as deleted

**Found by** the outside check of recovery at 2f4e801e.

**How it showed.** The directory's loss was accepted, and a later world was put back with `restore --replace`. Its old life never got `access/deleted` in the archive, and a node set its copy aside.
A restore to any moment after that life's last write was then refused: "nothing shows that the world was idle".

**Cause.** A replaced copy stays until it has marked its end. But in a directory whose era is above 0, `check_row` gave up any copy that had no row, taking it for one that the directory had forgotten.

**Fix.** A copy that knows itself to have been replaced is left to finish.

**Test.** `loss_reports::after_the_directorys_loss_a_replaced_world_still_marks_its_end_in_the_archive`.

**Cost.** None.
