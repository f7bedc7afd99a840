# B2209. `restore --data` failed if the archive in the environment was down

**Found by** the outside check of the fixes to restores.

**How it showed.** It could not tell whether the name's last world had been closed.

**Cause.** The fix of B604 asked the archive in every case.

**Fix.** A folder's own word does for a world that keeps its name.

**Test.** `restore_plans::a_restore_from_a_folder_does_without_the_archive`.

**Cost.** None.
