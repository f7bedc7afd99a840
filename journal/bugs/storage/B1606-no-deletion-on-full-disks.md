# B1606. Once two of three disks are full, no world can be deleted to free them

**Open.** The outside test of failures found it, on disks with 64 MiB of room. The cap keeps worlds' growth from getting there, the more so since [B1002](B1002-no-room-for-a-snapshot.md), but other files on the disk can.

**Cause.** A deletion is an entry in the world's log and another in the directory's, and neither can be written.

**What was considered.** No fix was built. A reserved file that is given up when the disk fills would be spent at once, by waiting calls and by snapshots that are being tried again. It must be given up on the operator's word, on two nodes together, and kept for the deletion's entries, which share one log file with every other world's.

**Test.** `full_disks::a_world_can_be_deleted_from_disks_that_are_full`, which is expected to fail.
