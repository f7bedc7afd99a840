# B9705. A restore to before a step of the clocks takes the world's time back

**Fixed.** **Found by** the outside check of recovery at 2f4e801e.

**How it showed.** The machines reboot an hour ahead, and are put right. The world's time stays ahead, as it must. After `restore --replace --at` with a position from before the step, the next call runs an hour earlier than the last one did. A restore of the latest state keeps the time.

**The promise.** backups.md: "No client sees a position go down, or the world's time go back", and TIME-1. It takes wrong clocks, and then plain use.

**Cause.** [D19's fix](D19-position-goes-down.md) carries the time of the restored state (`Restoration::Carry`), and not that at which the replaced life ended. The record's removal has a floor for the position alone.

**Fix.** The filling carries the latest time that the world's line has had under its name, if that is later than its state's.

**Cost.** A restore in place no longer undoes a step of the clocks, and the timers within the step are overdue. A copy still has the earlier time. Each life of the name costs one more read.

**Test.** `restore_checks::a_restore_to_before_a_step_of_the_clocks_does_not_take_the_worlds_time_back`.
