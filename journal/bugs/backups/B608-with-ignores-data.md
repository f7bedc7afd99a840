# B608. `restore --with` ignored `--data`

**Found by** the outside test of the operator's tools.

**How it showed.** It read the archive in `REPRISE_ARCHIVE`, and exited with 0 and 1 of the folder's 21 writes.

**Cause.** The joint path opened its own source.

**Fix.** All restores find their worlds through one planner.

**Test.** `restore_plans::worlds_are_restored_together_from_a_folder_although_an_archive_is_named`.

**Cost.** None.
