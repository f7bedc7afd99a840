# B3403. A world that had come and gone was excused although it lived on

**Found by** the outside test of backups, restores and files.

**How it showed.** A shop began after a hub's point, traded with it, and was deleted. It was restored under another name before the hub went back, or under any afterwards. Neither order took `--accept-loss`, and a coin was doubled.

**Cause.** No live world was asked when the archives were complete, so no one saw that a peer had been restored.

**Fix.** The live worlds are asked where they left their histories whenever the restored world has a peer outside the restore, or one is excused. It is refused if it has heard beyond such a place, or if an excused world has a live successor.

If the hub went back under a new name, the shop's later restore still passed. A first form of the fix refused that, and with it every restore beside an old copy of a peer, since an ancestor did not say whether its descendant was a copy.
Now it does ([the rule for copies](../../decisions/copies-and-successors.md)), and that restore is refused.

**Test.** `lone_restores::a_world_that_has_come_and_gone_counts_if_it_is_restored_before_its_peer_or_after`, and `a_world_is_compared_with_a_peer_that_has_gone_back_under_another_name`.

**Cost.** Such a restore asks every world, which wakes those that sleep. A world whose peer once went back with `--accept-loss` takes that flag for its own next restore.
