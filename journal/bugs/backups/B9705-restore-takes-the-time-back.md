# B9705. A restore to before a step of the clocks takes the world's time back

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** The machines reboot an hour ahead, and are put right. The world's time stays ahead, as it must. After `restore --replace --at` with a position from before the step, the next call runs an hour earlier than the last one did. A restore of the latest state keeps the time.

**The promise.** backups.md: "No client sees a position go down, or the world's time go back", and TIME-1. It takes wrong clocks, and then plain use.

**Cause, as read.** [D19's fix](D19-position-goes-down.md) carries the time of the restored state (`Restoration::Carry`), and not that at which the replaced life ended. The record's removal has a floor for the position alone.

An operator may want just this, to undo such a step. If so it should take a flag, or at least be reported.

**Test.** `operator-6/b9705_restore_takes_the_time_back.py` in `tests/known-bugs`.
