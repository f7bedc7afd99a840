# B8317. A restore opened a closed world whose latest settings file was lost

**Fixed.** **Found by** the outside test of backups at 2f4e801e.

**How it showed.** A world was closed, and the cluster lost. With the newest `access/settings_*` gone, `restore --all --at` a later time exited with 0, and the world was open to all.

**Cause.** The newest file that was left overrode the directory, however old it was. The mark `access/closed` was read only if there was no such file.

**Fix.** A file counts only if its stamp is later than the directory's position at the point (`past/src/restore/recordings/settings.rs`). And `Archive::settings` fails if the mark says closed and the latest file does not, so restores by name and copies cannot open the world either.
Taking such a world as closed with no testers would never block a restore. But it would hide from a drill that a file is missing.

**The rest.** That left a lost file which had changed only testers, terms or a quota. Nothing names the latest file, so nothing could show that it was gone. It is now written twice, as `settings_` and `spare_`, and either will do. A copy that finds one missing writes it again, which also gives older archives their spares.
A mark that only names the latest would cost the same write, and could only refuse the restore. Earlier releases pass over the spare.

**What is left.** Losing both files is as losing one was. A life's first settings have no spare if they are the default or a match's, which the directory in the archive also has.

**Tests.** `a_world_whose_latest_settings_are_lost_is_not_opened`, in `past/tests/stories/restores/unreadable.rs`, and `a_change_of_settings_outlasts_the_loss_of_any_one_file_which_is_then_written_again`, in `archive/tests/facts.rs`.

**Cost.** A second small write for each change of settings. `world open` writes the files and then removes the mark. A restore that reads between the two fails, and says to try again.
