# B2010. A cancelled rewind's file later brought back an old state

**Found by** the second outside test of the operator's tools.

**How it showed.** The world was played on and deleted. `rewind` then made it again without 20 writes.

**Cause.** The file counted whenever the name was free, and `--cancel` has no folder to remove it from.

**Fix.** `--cancel` marks the spare. The file counts only beside a spare that is live and unmarked, or with `--accept-loss`.

**Test.** `restored_settings::the_file_of_a_cancelled_rewind_brings_back_no_old_state`. An older test used a finished rewind's file, and now expects the refusal first.

**Cost.** None.
