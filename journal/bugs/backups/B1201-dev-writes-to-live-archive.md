# B1201. `reprise dev` wrote into the live archive, and `restore --all` brought back the developer's world

**Found by** the outside test of a studio's work.

**How it showed.** The restored world had no players.

**Cause.** The nodes inherited `REPRISE_ARCHIVE`, and the life that wrote last was taken.

**Fix.** `dev` withholds the variable. And a life of another cluster is taken only if it opened as a successor, and the earlier one has not been live since. Otherwise `--life` must choose.
A new life notes the times in the heartbeats that vouch for its namesakes. Any other time there later shows that the namesake outlived its birth, whatever the clocks say.

**Not done, or failed.** The first rule compared only the chosen life with each earlier one. The seeded test of restores found that it refused a name that had been restored, deleted, and begun afresh in a third cluster.
The second asked only whether the earlier life had grown, so a trial restore in another cluster passed for the successor of a world that was idle.

**Test.** `typescript::dev_does_not_write_to_the_archive_that_its_shell_names`, and in `restore_plans`, `another_clusters_namesake_is_not_taken_for_the_world` and `a_copy_in_another_cluster_does_not_succeed_a_world_that_stays_live_and_idle`.

**Cost.** A name that is begun afresh in a new cluster, with its old life undeleted in the same archive, needs `--life`. So does one that was restored while its old cluster still ran on that archive.
A node reads all the heartbeats once in each interval in which such a life begins.
