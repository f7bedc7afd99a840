# B3406. `restore --all` left out a world that had been played on

**Found by** the outside test of backups, restores and files.

**How it showed.** A world was restored without its peer, gave up its messages to it, and took 50 more writes. After the next loss both were `left_behind`.

**Cause.** To have given up on a world that was left behind counted as having heard from it.

**Fix.** That rule is gone ([B3402](B3402-lasting-worlds-left-behind.md)).

**Test.** `restore_sequels::a_world_that_was_played_on_without_its_peer_is_not_left_behind_with_it`.

**Cost.** None.
