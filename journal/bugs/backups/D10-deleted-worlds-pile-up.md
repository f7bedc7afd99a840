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

**A false alarm.** A node that restarted just after a deletion logged that the world had `stopped`. Its peers said that they had no copy, and its directory, still being replayed, did not yet
know of the world. That is now reported only of a world that is listed: `a_node_that_restarts_just_after_a_deletion_does_not_say_that_the_world_has_stopped`.

**The first script was replaced.** It allowed a process to grow by 5 KB for each of 8,000 worlds, or 40 MB, and still finds 11 KB. But the heap grows 32 MB at a time and shrinks every five minutes, and
the directory's log is far from its bound by then. Counted exactly, a node had 0.5 MB allocated before such a run, 9 MB after it, and 31 MB after a restart, with that log read in again. With the log kept short it had 4 MB, restarted or not.
What grows then is about 300 bytes of receipts for each world, which were seen to go after their ten minutes.

So a debug build counts what is allocated if `REPRISE_HEAP_FILE` is set. `deleted_worlds_do_not_pile_up_in_memory_whether_or_not_a_node_restarts` has the same tenant delete as many worlds, with the log kept short.
It allows 1 KB for each on every node, and after a restart, and a slope of 460 bytes. It fails if the actors of deleted worlds are kept, as they were, or only their meters. The counts of warnings are too small for it to see.

Two runs bear out that the script was wrong. Its measure finds 60 MB, and so the bug, when no world is deleted at all and one is asked for 32,000 times. And it finds 2.5 KB a world, and so no bug, in the run of 85,000 above.
It did see memory that the count does not, such as stacks and the memories of modules. So the test also allows only 2 KB a world outside the heap. That was 3.3 to 3.6 MB after 1,000 worlds and after 24,000.
With one page leaked for each deleted world it was 40 MB, and the test failed at that bound.
