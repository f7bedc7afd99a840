# B5406. At revision 6, a world that `--all --at` undid comes back with the next `--all`

**Found by** the outside check of the fixes to restores at d514e858. dae2a5ad has it too.

**How it shows.** A shop begins after some time, and a hub pays it. The cluster is lost, and `restore --all --at` with `--assume-idle` brings back the hub alone. That cluster is lost too. `restore --all` exits with 0 and brings back both, and the shop has a coin that the hub never paid. The manual says that such a world is listed as `left_behind`, which it is at revision 7.

**Cause, guessed and not traced.** Lives from before revision 7 have no birth, so `is_elsewhere` and `lost_clusters` never see another cluster.

**Fix.** In an archive with no directory, `--all` fails if a world has heard from a life that was never deleted and that another has replaced. It names both, and the remedies (`backup/listing.rs`).

**What has no fix.** At revision 6 an undone world that never traded can still return, since nothing recorded it. No message is lost or doubled by that.

**Test.** `restore_old_archives::an_undone_world_does_not_return_unasked_from_an_archive_that_names_no_clusters`. The finder's scene, with f116f0ee making the first restore, is refused for that reason.

**Cost.** One more replay of each world of such an archive, by reasoning.
