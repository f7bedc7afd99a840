# B2209. `restore --data` failed if the archive in the environment was down

**Found by** the outside check of the fixes to restores.

**How it showed.** It could not tell whether the name's last world had been closed.

**Cause.** The fix of B604 asked the archive in every case.

**Fix.** A folder's own word does for a world that keeps its name.

**Test.** None in the repository's harness. The script `folder_without_archive.py` shows it.

**Cost.** None.
