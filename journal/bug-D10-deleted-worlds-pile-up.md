# D10. Every deleted world cost every node 41 KB for ever

**How it showed.** 8,000 worlds came and went in 78 s, and took each node from 98 MB to 450 MB. A restart did not give it back.

**Cause.** A vacant copy stayed in the replicator, with its executor and its view actors, and a start made them again for every
world that the log had ever held.

**Fix.** They go once a deleted world's files have. A start makes a copy only for a log that is held, and finds leftover files by
listing the folder. The log's summary of the world, and the directory's row for the deletion, stay, as `docs/FLEET.md` says.

**Test.** The scenarios `deleted_while_cut_off` and `deletion_cut_short` wait until no replicator remembers the world, before and
after a restart.

**Cost.** After a restart, the files of a copy that was being dropped are removed only once the directory is within reach.

**Still open.** The same 8,000 worlds now leave 12 KB each just after a restart, where it was 41. A heap profile of 2,000 accounts for 7 KB of that.
3 KB is the directory's history for views, which goes within two audits, and 2 KB is its log and its receipts, which are trimmed and expire.
1.6 KB is for ever: the log's summary of the world (`Contents::worlds`), and the replicator's copy of that (`dropped`), which keep its epoch and its vote.
To forget those takes a new record in the log, and an argument that no directory which has gone back can list the world again. That has not been tried.
