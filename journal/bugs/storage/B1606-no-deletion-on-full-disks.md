# B1606. Once two of three disks were full, no world could be deleted to free them

**Found by** the outside test of failures, on disks with 64 MiB of room. The cap keeps worlds' growth from getting there, but other files on the disk can.

**Cause.** A deletion is an entry in the world's log and another in the directory's, and neither could be written.

**Fix.** Each data folder has a file, `ballast`. A node that is asked to delete a world tells its peers. For 30 s, each one on which full disks have stopped a world lets its log's thread cut that file, 16 KiB at a time and just before it writes.
Meanwhile it still says that its disk is full, so calls are refused and do not use the room. `reprise world delete` first asks for the world's copies, which after a restart takes an election, so that request counts too.

**What was weighed, and not built.**

- Giving the file up when the disk fills. Waiting calls, retried snapshots or the program that filled the disk would take it at once, and timers within hours.
- Removing the world's snapshots first. That loses data if the deletion then fails.
- 128 MiB at all times. Every test's node would write that much. It is 4 MiB until under 2 GiB are free.

**What failed.** At first [other worlds could spend it](B3003-other-worlds-spend-the-ballast.md).

**Tests.** `full_disks::a_world_can_be_deleted_from_disks_that_are_full`, in which the disks are being filled throughout a first deletion; `so_it_can_after_the_nodes_have_been_restarted_on_them`; and the scenario `deleted_from_full_disks`.

The first of those failed once on a very busy machine: one node's disk stayed full after the deletion, while the other two served. The likely cause, which was inferred and not reproduced, is that the set-up had taken a snapshot that was still being written for one
that was there. That failed when the disk was filled, so the deleted world had nothing to free. The set-up now waits for each node to say that it has saved one.

**Cost.** Up to 128 MiB, or a thirty-second of a small disk, and a new message from revision 7. A disk that goes from 2 GiB free to none within a second has only 4 MiB, which a waiting import can exceed. Deleting a world frees its snapshots, so one that has none frees nothing.
