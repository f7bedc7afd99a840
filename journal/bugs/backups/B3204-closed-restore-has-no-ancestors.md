# B3204. An old export revived deleted rows in a world that had been restored closed, or beside its original

**Found by** the outside check of the second fixes to restores.

**How it showed.** As in [B2022](B2022-old-export-after-a-restore.md), once that world had been opened or its original deleted.

**Cause.** Such a world was taken for a copy, and given no ancestors.

**Fix.** Every restore gives them, and only a fork has none.

**Test.** That of B2022, whose restores are now closed.

**Cost.** A live world's export fills an emptied table of such a copy only with `--plain` or `--overwrite`.
