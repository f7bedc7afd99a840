# B3001. A game's tick stopped for a whole burst, if a slower timer shared its table

**Found by** the outside check of the fix to [LESS-5](LESS-5-timers-pass-each-other.md), which caused it. No release had it.

**How it showed.** One table held a tick of 50 ms and a timer of 2 s. While 80,000 timers of another table fired, the tick stood still for 17.6 s of 18.4, on a busy machine.

**Cause.** Only each table's first row was asked whether it was a tick. The slow timer came first, rightly waited for the burst, and hid the tick behind it.

**Fix.** During a burst, the other tables' due rows are searched for a tick. Once none is found, the rest of that input goes in order without searching. Letting the slow neighbour pass too would have been cheaper, and would have brought LESS-5 back for it.

**Test.** `timers::a_tick_passes_a_timer_of_its_own_table_that_waits_for_a_burst`.

**Cost.** During a burst, each tick that passes reads the due rows ahead of the first tick in each table that has periods: at most 1,024, and usually none.
