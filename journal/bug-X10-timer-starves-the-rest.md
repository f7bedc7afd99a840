# X10. A timer that wrote its own row back starved every other

**How it showed.** One timer fired 16 million times in 30 s, and another never.

**Cause.** The earliest timer goes first, and a reducer was paused only if it left more timers than it found.

**Fix.** From revision 5, it is also paused if it is overdue and sets a timer in its own table for no later than it was due itself.

**Test.** `an_overdue_timer_that_writes_its_own_row_back_lets_others_pass`, in the world's `payroll.rs`.

**Cost.** The others still wait for the first second, until it counts as overdue.

**Still open.** Timers in two tables that set each other for the same moment starve the rest as before. One firing does not tell that from an honest timer which sets a sequel in
another table, and pausing those would hold a world that is behind to 200 of them a second. `two_overdue_timers_that_set_each_other_let_others_pass` shows it.
