# N14. An unreadable small file kept a node from starting

**How it showed.** With `aborts` or `node.json` giving `EIO`, the node exited at every start.

**Cause.** A read error was damage only in the log and in snapshots. These two files hold nothing that cannot be learned again.

**Fix.** A bad `aborts` is removed and begun again. A `node.json` that is unreadable or garbled counts as absent, so the node asks for its id as
after a wipe, and the log still refuses any other owner. Of the other small files, `directory-voters` was already only a hint, and a node reads neither `pid` nor `doubt-WORLD`'s bytes.

**Test.** `folders::small_files_that_cannot_be_read_keep_no_node_from_starting`.

**Cost.** A poison input can take the process down again before it is quarantined. A start without `node.json` needs a node in `--join` to be up.
If the file then gives another id than the log's, from an old listing or from damage that leaves it well formed, the node does not start until it is removed.
