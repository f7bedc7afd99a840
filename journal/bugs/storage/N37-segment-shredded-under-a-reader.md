# N37. A node cut a log segment short while `fork --data` was reading it

**How it showed.** One fork in a hundred from a busy node's folder failed with `failed to fill whole buffer`, in the script that had shown [D23](../backups/D23-fork-races-the-node.md).

**Cause.** A node empties a removed file a little at a time, unless a reader has locked it. Readers locked snapshots, and not log segments. A segment could also go after the folder was listed and before it was opened.

**Fix.** Every file that is opened in a folder that is only for reading is locked. A reader opens all the segments before it reads any, as it does snapshots, and begins again until a listing finds just those that it has open.

**Test.** `a_file_that_is_being_read_behind_a_nodes_back_is_not_cut_short`, in `server/src/disk/folder.rs`, and `folders::a_reader_of_a_folder_begins_again_if_a_segment_goes_before_it_is_opened`.

**Cost.** None.
