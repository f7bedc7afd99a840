# N37. A node cut a log segment short while `fork --data` was reading it

**Partly fixed.**

**How it showed.** One fork in a hundred from a busy node's folder failed with `failed to fill whole buffer`, in the script that had shown [D23](bug-D23-fork-races-the-node.md).

**Cause.** A node empties a removed file a little at a time, unless a reader has locked it. Readers locked snapshots, and not log segments.

**Fix.** Every file that is opened in a folder that is only for reading is locked.

**Test.** `a_file_that_is_being_read_behind_a_nodes_back_is_not_cut_short`, in `server/src/disk/folder.rs`.

**Cost.** None.

**Still open,** by reading. A segment can be removed after the folder is listed and before it is opened and locked. The reader should then begin again.
