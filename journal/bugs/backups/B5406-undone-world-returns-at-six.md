# B5406. At revision 6, a world that `--all --at` undid comes back with the next `--all`

**Found by** the outside check of the fixes to restores at d514e858. dae2a5ad has it too.

**How it shows.** A shop begins after some time, and a hub pays it. The cluster is lost, and `restore --all --at` with `--assume-idle` brings back the hub alone. That cluster is lost too. `restore --all` exits with 0 and brings back both, and the shop has a coin that the hub never paid. The manual says that such a world is listed as `left_behind`, which it is at revision 7.

**Cause, guessed and not traced.** Lives from before revision 7 have no birth, so `is_elsewhere` and `lost_clusters` never see another cluster.

**Fix.** In an archive with no directory, `--all` fails if a world has heard from a life that was never deleted and that another has replaced. It names both, and the remedies (`backup/listing.rs`).

**A world that never traded.** We took that to have no fix, since nothing recorded its undoing. But the archive does show that it *may* have been undone. A name whose earlier life was never deleted shows that a cluster was lost, and the successor's position is the time of its restore.
So `--all` now also fails for each world that names no cluster and has had no input since 30 s after the last such restore. `--except` leaves it out, and `--life` vouches for it (`left_behind`).
That is needless for a world that was made just before the restore and never played again. It rests on the two clusters' clocks, and on the lost lives' folders, which must not have been removed.

**Test.** `restore_old_archives::an_undone_world_does_not_return_unasked_from_an_archive_that_names_no_clusters`. The finder's scene, with f116f0ee making the first restore, is refused for that reason. Its third world, which never trades, came back unasked without the second refusal.

**Cost.** One more replay of each world of such an archive, by reasoning.
