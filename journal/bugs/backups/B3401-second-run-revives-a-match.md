# B3401. `restore --all --at`, run again, revived a match that had paid out since

**Found by** the outside test of backups, restores and files.

**How it showed.** One world was left for a second run. Meanwhile a restored match paid its prize and expired. The second run restored the match again, and the hub got the prize twice.

**Cause.** The match's new life had no module at that time, so it was passed over for the old one. The live worlds were asked only about the old life's nonce.

**Fix.** Once worlds of a restore to that very time have exchanged messages in the cluster, a world which that restore made there and which has been deleted stays deleted.
Any other run is refused if a live world has heard from a successor of one that it would restore. That covers an age such as `15m ago`, and a cluster with another archive.
To leave out every deleted successor would have broken the way to begin a restore again, which is to delete its worlds.

**Test.** `restore_sequels::a_second_run_to_a_time_does_not_bring_back_what_was_played_and_deleted_since_the_first`.

**Cost.** Each such deleted world is replayed until it opens. A live world lists only its last 64 peers, so the refusal can miss an earlier one.
