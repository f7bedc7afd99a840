# KN-17. Failed timers are discarded when their room is full

**Open.** The check of the promises at revision 6 lost 67 of 400 large ones, with an alarm.

The room is bounded, and [a new failure pushes out the oldest](../../decisions/failed-timers.md). Keeping all would mean counting them towards the quota, or pausing their table once the room is full. No fix has been tried.
