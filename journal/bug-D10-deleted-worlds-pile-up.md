# D10. Every deleted world cost every node 41 KB for ever

**How it showed.** 8,000 worlds came and went in 78 s, and took each node from 98 MB to 450 MB. A restart did not give it back.

**Cause.** A vacant copy stayed in the replicator, with its executor and its view actors, and a start made them again for every
world that the log had ever held. Beneath that, the log kept each one's epoch and vote, and wrote them into every segment, and the directory kept a row.

**Fix.** The copy goes once a deleted world's files have, and the log then forgets the world. Ids are counters, so the directory and the log keep only
*runs* of deleted ids, of which there is at most one between two worlds that exist. A run in the directory has its length too, so no one flipped bit extends it.

A directory that has gone back may list a forgotten world. The log's runs have an incarnation beyond every one that it has forgotten, and a copy of such a world begins
with that. So it is no founder and has no seat, and counts as harmed, as a new disk does, which has no votes to remember either.

**Tests.** `no_nodes_log_keeps_a_deleted_world_even_one_that_had_moved_away` on real nodes, `deleted_worlds_take_a_row_only_between_worlds_that_exist`, and the log's model,
which forgets worlds under crashes and damage. The scenarios `deleted_while_cut_off` and `deletion_cut_short` wait until no replicator has anything of the world. In
`forgotten_world_is_listed` the runs are written into the logs by hand, and it catches the planted bug `forget-a-deletion`.

**Cost.** Three kinds of record in log format 5, and a table in the directory under revision 5. After a restart, the files of a copy that was being dropped are removed only once the directory is within reach.

**Two more leaks** were in the metrics. A dead copy's meter was freed only by a scrape, so never on a node that no one scrapes. And the counts of a world's warnings were never removed. Both now go as
new ones come: `the_meters_of_copies_that_have_gone_are_freed_without_a_scrape` and `the_warnings_of_deleted_worlds_are_not_counted_for_ever`.

**It levels off.** A tenant created and deleted 85,000 worlds in 22 minutes, with default settings. From the third minute to the last each node held between 205 and 325 MB, with no trend, and one held 335 MB
just after a restart. The folders swung between 8 and 130 MB, as the directory's snapshots let segments of the log go. With `--snapshot-log-bytes=300000` and no keys, 48,000 worlds gave 190 to 285 MB.

**A folder of format 4** with 5,000 deleted worlds took 380 to 460 MB on each node. This release started on it with 225 to 290 MB, kept the six living worlds and their ids, and `verify` found it sound.
One node that was restarted just after a deletion logged once that the deleted world had `stopped`.

**Still listed.** The script divides what a node has grown by among 8,000 worlds, when the directory's log, history and receipts have yet to reach their bounds, and the heap grows 32 MB at a time. So it cannot tell a
bounded cost from a leak. It has yet to be replaced by a test as strict that can.
