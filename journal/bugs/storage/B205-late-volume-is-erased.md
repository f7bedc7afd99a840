# B205. Nodes that started before their volumes were mounted erased the real logs

**Found by** the outside test of seats and storage.

**How it showed.** After a power cut, three nodes started on empty folders and asked for their disks. The volumes were mounted. Ten seconds later each node logged that `log-0000000001` was damaged, and removed it. Nothing was left.

**Cause.** A node locked one folder, but opened, truncated and removed files by path. The scrub read the volume's segment, took it for a damaged one of its own, and had it rewritten and removed.

**Fix.** There are three rules.

- Files are reached through the folder that was locked (`HeldFolder`, which on Linux goes through `/proc/self/fd`). That covers the log, snapshots, the code cache and the record of aborts. A node whose path has come to name another folder logs an error that says to restart it.
- The log removes and overwrites only what it wrote. If a segment begins with a sound frame of another log, or a spare is not empty, the node exits and leaves the file. This covers files that are moved or copied into the locked folder, and systems without `/proc`.
- A start reads the segments below the floor too, which used to be removed unread. One is dead only if a later segment's lineage vouches for it, or it has no sound start. If it is of another cluster, node or founding, the snapshots
  beside it may be too, so the folder is refused. Any other is renamed to `other-…`, and the node goes on.

**Not chosen.** Restarting on the new folder unasked, since it may be a copy that is half made. Telling files apart by inode, since some file systems change those numbers.
A folder archive is still reached by path, so that it goes to a volume that is mounted late. Its pruning removes only what its own listing of that folder shows to have expired.

Refusing every segment that no lineage vouches for would be simpler. But removals are not synced, so after a power cut one of the log's own may be back without the later one that vouched for it,
and that node must start. The disk's id does not tell them apart either: it changes within one log after damage, and is the same in two logs that began from one image.

**Test.** `foundings::volumes_that_are_mounted_under_running_nodes_are_left_alone` and `so_are_logs_that_are_moved_into_their_folders`, on real nodes. For the third rule, the last three tests of the log's `stories.rs`.

**Cost.** Three small reads for each segment in each pass of the scrub. A start reads any dead segments, of which there are seldom any. One that comes back alone takes its room until an operator removes it.
