# B1201. `reprise dev` wrote into the live archive, and `restore --all` brought back the developer's world

**Found by** the outside test of a studio's work.

**How it showed.** The restored world had no players.

**Cause.** The nodes inherited `REPRISE_ARCHIVE`, and the life that wrote last was taken.

**Fix.** `dev` withholds the variable. And a life of another cluster is taken only if it opened as a successor, and the earlier one has not been played on since. Otherwise `--life` must choose.

**Not done, or failed.** The first rule compared only the chosen life with each earlier one. The seeded test of restores found that it refused a name that had been restored, deleted, and begun afresh in a third cluster.

**Test.** `typescript::dev_does_not_write_to_the_archive_that_its_shell_names`, and `restore_plans::another_clusters_namesake_is_not_taken_for_the_world`.

**Cost.** A name that is begun afresh in a new cluster, with its old life undeleted in the same archive, needs `--life`.
