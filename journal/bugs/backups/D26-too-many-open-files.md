# D26. `rewind` and `--data` could run out of open files on a large world

**How it showed.** Found by reading: a world of 20 GB has about a thousand packs.

**Cause.** Every file of a world's snapshots is held open at once, and only a node raised its limit.

**Fix.** Whatever holds them raises the soft limit to the hard one first.

**Test.** `lives::a_folder_with_more_packs_than_the_limit_on_open_files_can_be_read`.

**Cost.** None.
