# B9966. A world comes back open although the archived directory has its closing

**Fixed.** **Found by** the outside check of checked restores.

**How it showed.** The world's own folder took no files while it was closed, and the cluster was lost. A restore by name, or of every world to an earlier time, opened it.

**Cause.** Those forms read the later settings from the lives' folders alone.

**Fix.** `terms.rs` also asks the last state of the lost cluster's directory. That is one more replay of it, for a restore by name or a copy.

**Test.** `restore_checks::a_closing_that_only_the_archived_directory_has_is_kept`.
