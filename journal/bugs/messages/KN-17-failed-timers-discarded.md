# KN-17. Failed timers are discarded when their room is full

**Open.** Some bound is needed, and a larger room was not built. The check of the promises at revision 6 lost 67 of 400 large ones, with an alarm.

A game may fail a timer to say that there is nothing to do, and never look at the list. It then makes failures without end, while its rows stay the same size. A world cannot tell those from a bug's, since both are errors from a reducer. Its room is finite, so in time it must do one of three things.

| It could | But |
|---|---|
| Stop firing that table's timers | They are promised to fire, and never to be refused (TIME-4, TIME-6) |
| Count the failures towards the quota | That game would in the end have every growing call refused, for rows that it cannot see or delete |
| Discard some | This is the bug. It rings an alarm, and `reprise history` has the rows if the world is archived |

The argument does not say that 16 MiB is the right size. A room that grew with the quota would lose less in a burst. That was not built: [the collection](../../decisions/failed-timers.md) is written whole in each snapshot and converted in one step of an upgrade, which already stalls for 61 ms when it is full. It would first have to become a table.

**An attempt that failed.** The first of the three was built ([the patch](KN-17-timers-wait.patch)). Once the room is nearly full, the table with the most failures fires no more, and its rows wait where they are. Nothing was discarded. But after 63,846 small failures a sound timer in that table no longer fired, and would not until an operator came. The manual's own example fails whenever its hero has gone, so at one such failure a second an honest game stops within a day. A player who can make a timer fail could stop everyone's, and a world whose room is already full would stop as it was upgraded. That breaks TIME-4 and TIME-6, while TIME-13 allows a loss with an alarm, so the patch was not kept.

**What is left to try.** As a table, the collection could use whatever quota the game leaves free. A failed timer has just freed its row's share, so a burst would lose little or nothing. Only endless failures would still be discarded.

`failed_timers::every_failed_timer_of_a_flood_is_kept` shows it.
