# B8304. The second step of a restore to a time brings its worlds back at their latest state

**Fixed.** **Found by** the outside test of restores at 2f4e801e.

**How it showed.** After `restore --all --at T --except frost`, a plain `restore --all` gave frost its writes from after T. It took `--cluster`, or a new cluster with an archive of its own.

**Cause.** Pending names kept their places only if the source was the cluster's own directory. Any other source got a new cut, at its end.

**Fix.** `past/src/restore/pending.rs` now says where a pending name stands, for every form. With no point, a restore from a cluster whose worlds are still pending only fills them. The check refuses any record that would move or free a pending name unless the flags choose a state.

**Cost.** `--all --replace` with no `--at`, from another cluster, is refused while names are pending.

**Test.** The story `a_second_step_with_no_time_keeps_the_first_ones…`, and `restore_checks::a_pending_name_keeps_its_time…`.
