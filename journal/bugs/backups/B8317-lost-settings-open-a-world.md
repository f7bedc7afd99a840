# B8317. A restore opened a closed world whose latest settings file was lost

**Found by** the outside test of backups at 2f4e801e.

**How it showed.** A world was closed, and the cluster lost. With the newest `access/settings_*` gone, `restore --all --at` a later time exited with 0, and the world was open to all.

**Cause.** The newest file that was left overrode the directory, however old it was. The mark `access/closed` was read only if there was no such file.

**Fix.** A file counts only if its stamp is later than the directory's position at the point (`past/src/restore/recordings/settings.rs`). And `Archive::settings` fails if the mark says closed and the latest file does not, so restores by name and copies cannot open the world either.
Taking such a world as closed with no testers would never block a restore. But it would hide from a drill that a file is missing.

**What is left.** A lost file that changed only testers, terms or a quota is not noticed, unless the directory at the point has that change.

**Test.** `a_world_whose_latest_settings_are_lost_is_not_opened`, in `past/tests/stories/restores/unreadable.rs`.

**Cost.** `world open` writes the file and then removes the mark. A restore that reads between the two fails, and says to try again.
