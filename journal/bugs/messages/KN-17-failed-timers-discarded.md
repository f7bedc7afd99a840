# KN-17. Failed timers are discarded when their room is full

Fixed for bursts, which may use the free quota. Beyond that some bound is needed, and it is a limit. The check of the promises at revision 6 lost 67 of 400 large ones, with an alarm.

A game may fail a timer to say that there is nothing to do, and never look at the list. It then makes failures without end, while its rows stay the same size. A world cannot tell those from a bug's, since both are errors from a reducer. Its room is finite, so in time it must do one of three things.

| It could | But |
|---|---|
| Stop firing that table's timers | They are promised to fire, and never to be refused (TIME-4, TIME-6) |
| Count the failures towards the quota | That game would in the end have every growing call refused, for rows that it cannot see or delete |
| Discard some | This is the bug. It rings an alarm, and `reprise history` has the rows if the world is archived |

**A larger room.** The argument does not say that 16 MiB is the right size. From revision 7 the room is a sixteenth of the quota or the cap, from 16 to 64 MiB, so the check's 400 timers of 50 kB are all kept.

Their number does not grow with it, and stops at the 87,381 that 16 MiB could ever have held. [The collection](../../decisions/failed-timers.md) is converted in one step of an upgrade, which took 61 ms for 73,000 timers, and its pointers are copied after each snapshot, which took 6 ms. Both go by the count, as does the budget for migration functions. A game that fails timers by habit fills any room, so it would have paid four times as much for good, and its junk could have used up the budget before a precious timer's turn. When it is the count that is full, the table with the most timers loses its oldest, and not the heaviest.

The bytes stop at 64 MiB since the collection is written whole in each snapshot's manifest, which may have 256 MiB. A template's failed timers cross to a match in one message of at most 64 MiB, so they now stay behind if they weigh over 33 MiB, which no earlier revision's failures or upgrades could reach.

**An attempt that failed.** The first of the three was built ([the patch](KN-17-timers-wait.patch)). Once the room is nearly full, the table with the most failures fires no more, and its rows wait where they are. Nothing was discarded. But after 63,846 small failures a sound timer in that table no longer fired, and would not until an operator came. The manual's own example fails whenever its hero has gone, so at one such failure a second an honest game stops within a day. A player who can make a timer fail could stop everyone's, and a world whose room is already full would stop as it was upgraded. That breaks TIME-4 and TIME-6, while TIME-13 allows a loss with an alarm, so the patch was not kept.

**Bursts.** From revision 8 the room grows by whatever the game leaves free of its quota, or of its cap, up to 256 MiB and 500,000 timers. A failed timer has just freed its row, so a burst in a full world gains room too.
The claim above about the manifest was wrong: the header is stored in blocks beside it, and has no such bound. The two bounds that remain are there because each snapshot writes the collection whole, and an upgrade converts it in one step, whose budget now grows with the count. Only a table would lift them.

A game that fails timers by habit must not grow to those bounds and pay for them for good. So beyond the usual room, a failure takes the place of a timer that is over a day old, if the largest table has one. Nothing is discarded that revision 7 would have kept.
My first version pushed out old timers until the weight was back where it had been. A new timer that was one byte heavier then pushed out two, and so on down to the usual room. Now it is one for one.

A second reader could not refute this. A table would move the 256 MiB up to the quota, and the same three choices would be left there. To put the rest in the archive is what `reprise history` already does, and play may not wait for that.

**Test.** `failed_timers::a_large_quota_has_room_for_a_burst_through_an_upgrade_and_a_restore`, and `too_many_small_timers_push_out_no_large_one`. `a_burst_uses_the_free_quota_…` keeps 96 MB of them, and was seen to fail with the feature off. `a_burst_is_bounded_by_the_quota_and_by_the_cap` shows the limit. On three real nodes, with a restart of all of them in between, 1,200 timers of 50 kB all rang when they were retried, against 333 before.

**Cost.** A world with a full room of large timers holds up to 48 MiB more, which no cap counts, and writes that much more in each snapshot (reasoned). A burst holds up to 256 MiB until it is retried or dropped. By the figures above, 500,000 timers would stall an upgrade of their table for about 0.4 s, and the first failure after each snapshot for 40 ms.
