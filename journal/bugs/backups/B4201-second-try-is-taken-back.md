# B4201. A second try at a later time was taken back to the first try's time

**Found by** the outside check of the fixes for copies and for restores in steps. The fix of [B3810](B3810-first-step-is-forgotten.md) caused it.

**How it showed.** A cluster was restored to too early a time, and one message passed. Every world was deleted, and `restore --all` was run to a later time. It exited with 0, but took the hub back to the first time, and revived a match that had ended.

**Cause.** That match's successor in the first try had dealt with someone, and so counted as if it were live, though nothing of that try remained.

**Fix.** A successor that has gone counts only if a live world, or one that is restored now, has heard from it.
To ask only whether its cluster still has a world was weighed and dropped: the second try's own worlds would be such, once it had been interrupted.

**Test.** `restore_steps::a_restore_that_was_played_and_given_up_whole_does_not_bind_the_next`.

**Cost.** B3810 is missed if what the successor sent reached a live world only through another that has gone too, or if it is not among that world's last 64 peers. That is reasoned.
