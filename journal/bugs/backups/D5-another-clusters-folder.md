# D5. A rewind or a fork took another cluster's folder for the world's own

**How it showed.** `rewind --data` was given a staging cluster's folder, and replaced the world with that one's rows. `fork
--data` copied them.

**Cause.** Only the world's number and one epoch were compared, and young clusters have those in common.

**Fix.** Every status shows the world's nonce. Both commands refuse a folder whose directory has another for the name.

**Test.** `rewinds::a_rewind_refuses_another_clusters_folder` and `names::a_fork_refuses_another_clusters_folder`.

**Cost.** None.
