# A folder that had just been put back could lose its snapshots in a power cut

**Found by** the outside test of the core at 2f4e801e, once, as a lead.

**How it showed.** A node's folder was put back from a backup, and the node caught up and said that it was ready. Its power was then cut, and its snapshots' packs were empty. With a second node wiped, worlds stopped.

**Cause.** A node syncs what it writes, and the end of its log when it starts. It took every other file that it found for durable, and built new snapshots on those packs. But `cp` and `tar` sync nothing, and the system writes back only after half a minute.

**Fix.** When a node locks its folder, it syncs every file whose inode has changed in the last ten minutes, and then the folder. A copy can keep a file's time of modification, but not that of its inode.

| Other way | Why not |
|---|---|
| Sync every file | 3,000 clean files took 0.4 s on 16 threads, on a busy machine. A node with thousands of sleepers would lose over a second at each restart |
| `syncfs` | It waits for every other program's writes to the same file system |
| Only after a reboot, by the mark | A folder that is moved to another volume still matches its mark |

**Test.** `files_that_have_just_been_copied_in_are_synced_however_old_they_look`. The simulator's backups are always synced, and the rule is in the shell that it replaces.

**Cost.** At a start, one flush for each file of the worlds that were lately played, sixteen at a time.
