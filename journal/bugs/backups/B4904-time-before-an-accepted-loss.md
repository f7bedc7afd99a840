# B4904. `restore --all --at` fails for a time before an accepted loss

**Open.** **Found by** the outside check of restores and upgrades at dae2a5ad. 495c5681 has it too.

**How it shows.** After a time and a snapshot, two disks are wiped and the loss is accepted. A later `restore --all --at` for that time fails, saying that the recording does not go back so far, and the world's peers fail with it. `backups` shows the time in the earlier life, which each such world must be given by `--life`.
The manual says that `--all` takes the life that had the name then. It passes if there was no snapshot before the loss.

**Cause, as read.** `find_among` in `cli/src/backup/plan.rs` tries only each world's last era, which begins at a snapshot.

**No fix was tried.** It could try the era that was current at the time.

**Test.** `operator-1/b4904_time_before_an_accepted_loss.py` in `tests/known-bugs` is expected to show it.
