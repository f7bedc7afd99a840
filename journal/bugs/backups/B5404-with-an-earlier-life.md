# B5404. `--with` and an earlier `--life` lost one coin and doubled another

**Found by** the outside check of the fixes of restores. [B4909](B4909-joint-restore-undoes-final-receipts.md)'s fix had widened it.

**How it showed.** A shop was restored, and traded with a hub. The hub was then restored with the shop's first life, with exit 0, and kept its side of those trades.

**Cause.** Nothing compared a world with a life of its peer's that is neither the one being restored nor a forebear of that. After a bounce, the hub used to go back far enough to hide this.

**Fix.** `check_other_branches` refuses if a world has heard from a life that has a planned world's name and branches off its line. One that has also heard from the line beyond the fork is excused, as in B4901.

**Not covered.** A branch that was restored under another name, or that the archive no longer has.

**Test.** `restore_peers::a_world_is_restored_with_the_life_of_its_peer_that_it_last_dealt_with_and_no_earlier_one`.

**Cost.** Reading the opening of each such life (reasoned).
