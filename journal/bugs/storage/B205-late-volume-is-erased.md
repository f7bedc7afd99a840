# B205. Nodes that started before their volumes were mounted erased the real logs

**Found by** the outside test of seats and storage.

**How it showed.** After a power cut, three nodes started on empty folders and asked for their disks. The volumes were mounted. Ten seconds later each node logged that `log-0000000001` was damaged, and removed it. Nothing was left.

**Cause.** A node locked one folder, but opened, truncated and removed files by path. The scrub read the volume's segment, took it for a damaged one of its own, and had it rewritten and removed.

**Fix.** There are two rules.

- Files are reached through the folder that was locked (`HeldFolder`, which on Linux goes through `/proc/self/fd`). That covers the log, snapshots, the code cache and the record of aborts. A node whose path has come to name another folder logs an error that says to restart it.
- The log removes and overwrites only what it wrote. If a segment begins with a sound frame of another log, or a spare is not empty, the node exits and leaves the file. This covers files that are moved or copied into the locked folder, and systems without `/proc`.

**Not chosen.** Restarting on the new folder unasked, since it may be a copy that is half made. Telling files apart by inode, since some file systems change those numbers.
A folder archive is still reached by path, so that it goes to a volume that is mounted late. Its pruning removes only what its own listing of that folder shows to have expired.

**What is left.** A log that is copied into a stopped node's folder, beside segments with higher numbers, is taken for dead. Restore into an empty folder.

**Test.** `foundings::volumes_that_are_mounted_under_running_nodes_are_left_alone` and `so_are_logs_that_are_moved_into_their_folders`, on real nodes.

**Cost.** Three small reads for each segment in each pass of the scrub.
