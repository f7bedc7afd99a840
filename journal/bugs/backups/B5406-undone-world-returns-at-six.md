# B5406. At revision 6, a world that `--all --at` undid comes back with the next `--all`

**Open.** **Found by** the outside check of the fixes to restores at d514e858. dae2a5ad has it too.

**How it shows.** A shop begins after some time, and a hub pays it. The cluster is lost, and `restore --all --at` with `--assume-idle` brings back the hub alone. That cluster is lost too. `restore --all` exits with 0 and brings back both, and the shop has a coin that the hub never paid. The manual says that such a world is listed as `left_behind`, which it is at revision 7.

**Cause, guessed and not traced.** Lives from before revision 7 have no birth, so `is_elsewhere` and `lost_clusters` never see another cluster.

**No fix was tried,** for lack of time. The shop has heard from beyond the hub's departure, so the restore could at least refuse. By reading, `--except` avoids it.

**Test.** `operator-1/b5406_undone_world_returns_at_six.py` in `tests/known-bugs` is expected to show it.
