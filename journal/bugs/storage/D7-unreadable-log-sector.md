# D7. One unreadable sector in the log kept a node from starting

**How it showed.** With one sector giving `EIO`, the node exited at every start with `cannot open the log`. `--data` failed in the same way. Also found as K17.

**Cause.** A segment was read in one call, and any error ended the recovery.

**Fix.** After `EIO` a file is read 4 KiB at a time (`crates/disk/src/sectors.rs`). A sector that fails three times, with a sync of the folder
between tries, reads as zeros. Recovery sees a gap, and the segment is emptied and removed. Nothing is written over the sector.

- A bad sector at the log's end is never taken for a torn tail, and one that hides the head's verdict counts against a log that has no mark. Both harm the node's copies.
- Before anything is given up, the disk must take a synced write, and each bad sector must fail again. If not, the node exits and the log is as it was.
- Any other error is still an error, and so are more than 64 bad sectors in one segment.

**Tests.** `a_bad_sector_anywhere_is_damage_and_its_file_is_left_behind` and `a_failure_that_is_not_damage_costs_nothing`, in `crates/disk/tests/log/damage.rs`.

**Cost.** None on a sound disk. A sector that fails through all of those tries and would have read later is treated as lost.
