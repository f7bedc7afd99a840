# B1002. A world outgrew its disks before it was capped

**Found by** the outside stress test.

**How it showed.** On disks of 600 MB, a reducer made 651 MB of terrain before the cap came. No snapshot fitted, so the log filled the disks, and even deletes were refused.

**Cause.** The reserve was half of the largest world, on the assumption that its rows were already on disk, in the log or a snapshot, and that they compress. Rows that a reducer makes are in neither, and may not.

**Fix.** Every copy's growth since its last snapshot is reserved in full. The room for writing a snapshot anew goes by the size of the present one, where that is more than half of the world. A capped world that has grown by a sixteenth since its snapshot takes another. That still [trusted rows to go on compressing](B1002b-rows-that-stop-compressing.md), and the reserve no longer does.

**Tests.** `full_disks::rows_that_a_reducer_makes_have_room_kept_for_them_before_they_are_saved`, and the unit test in `disk_room.rs`. The first passed without the fix to begin with: its reducer is in TypeScript, and works hard enough to call for early snapshots. It now puts them off with `--snapshot-replay-ms`.

**Cost.** On a small disk the cap comes sooner, and may come and go while a world that compresses well grows quickly.
