# B8319. One `restore --all` with too early a time hides the lost cluster from the next

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** In a new cluster, `--at '1h ago'` failed. A plain `restore --all` then said that the archive had no worlds.

**Cause.** [B8301](B8301-early-time-deletes-every-world.md)'s empty cut was recorded, and said that the lost cluster had been replaced.

**Fix.** No such record is written. A restore that finds nothing names the archive's other clusters, so a cluster that has such a record already is told of `--cluster`.

**Test.** `restore_checks::a_time_before_the_first_world_deletes_nothing_and_hides_no_lost_cluster`.
