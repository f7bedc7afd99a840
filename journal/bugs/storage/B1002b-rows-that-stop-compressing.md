# B1002b. Rows that stopped compressing could outgrow their disks

**Found by** the outside check of stops and guards, which read the fix for [B1002](B1002-no-room-for-a-snapshot.md).

**How it showed.** On disks with 88 MiB to spare, a reducer laid out 131 MB of blank terrain before the cap came. Filling it in is no growth, so nothing would have refused that.

**Cause.** The reserve trusted a world's next snapshot to take half of its rows, or what the last one had.

**Fix.** Room is counted at the last write that can be refused. A disk keeps it for every loaded world's rows in full, and for the largest's again. Counting rewritten rows as unsaved was not built: it would cap the world, and no cap stops a rewrite.

**Tests.** `full_disks::rows_that_compress_have_room_kept_for_the_day_when_they_do_not`, and the unit test in `disk_room.rs`.

**Cost.** A world needs twice its `used_bytes` of disk, where the sizing table said once. On a smaller disk it is capped. Of the sleeping worlds, only the largest has room kept.
