# B8310. `restore --all` to a time that the directory's archive no longer has leaves out that time's matches

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** A match that had been live at the time, and had since expired, was missing. The command exited with 0.

**Cause.** A pruned directory counted as none, so the listing for archives from before revision 8 guessed from the folders that were left.

**Fix.** It is a refusal of its own, and no listing stands in. Worlds that the archive still has can be restored by name.

**Test.** The story `no_listing_stands_in_for_a_directory_that_has_been_pruned`.
