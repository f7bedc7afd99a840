# B3003. Worlds that played on elsewhere spent the room for a deletion

**Found by** the outside test of disks and memory, in the fix for [B1606](B1606-no-deletion-on-full-disks.md).

**How it showed.** Two disks of four were full. A deletion took both ballasts from 12.5 MiB to nothing, and failed.

**Cause.** Only the worlds that are out of room refuse calls. Others went on committing on their two good disks, and their entries queued for the full one, ahead of the deletion.

**Fix.** A full disk takes such a world's entries only while it owes under 1 MiB, and none while it runs on its ballast. Nor is it then willing to lead. In the outside script the ballasts now lose 0.1 and 1.2 MiB.

**Test.** `full_disks::a_world_that_plays_on_elsewhere_does_not_spend_the_room_for_a_deletion`. It passed twice without the fix: first because the other full disk was enough, and then because its short logs were replaced by snapshots.

**Cost.** A replica whose disk is full stops following a busy world sooner.
