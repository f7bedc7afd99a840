# P7. Two full disks gave the wrong error

**How it showed.** The disks of the primary and of one replica filled. Every node refused calls with `unavailable`, and the sound one said that it could not reach its peers.

**Cause.** The primary stepped down, and a copy that is not serving gives its own refusal before anyone looks for room.

**Fix.** While too few disks have room, that is the refusal of a copy that is cut off, with the code `disk_full`.

**Test.** `folders::two_full_disks_give_the_same_error_once_the_primary_has_stepped_down_over_one`.

**Cost.** None. Reads and connections that such a copy refuses get that code too, which is as transient as the old one.
