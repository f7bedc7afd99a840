# B4905. `restore --all --at` left out a world that was deleted after the time, at revision 6

**Found by** the outside test of the operator's tools.

**How it showed.** An idle world was deleted by mistake. A restore of every world to an earlier time exited with 0, and listed it as deleted.

**Cause.** Before revision 7 the mark of a deletion is empty, which read as time 0.

**First fix.** The store's date of the mark's file stood in for the time, if some of the life's log was dated before `--at`. Other worlds were left out with a note. But a copy that is made
bit by bit dates a mark by the run that brought it, so a deleted world could come back.

**Fix.** A date before `--at` shows that the world had been deleted. Any other date shows nothing, so the command fails and names the worlds. `--life` brings one back, and `--assume-deleted` vouches
for all the rest, which answers the objection that each ended match would have to be named.

**What remains.** A store that dates to the second may put a deletion up to a second early.

**Test.** `restore_old_archives::a_world_whose_deletion_has_no_date_is_neither_restored_nor_left_out_unasked`. Its earlier form asserted that the same command passed unasked, and failed with the fix.

**Cost.** A request for the date of each empty mark, and a flag for the operator.
