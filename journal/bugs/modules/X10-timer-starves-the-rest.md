# X10. A timer that wrote its own row back starved every other

**How it showed.** One timer fired 16 million times in 30 s, and another never.

**Cause.** The earliest timer goes first, and a reducer was paused only if it left more timers than it found.

**Fix.** From revision 5, it is also paused if it is overdue and sets a timer in its own table for no later than it was due itself.

Timers in two tables can do the same to each other, and one firing does not tell that from an honest timer which sets a sequel. So the world remembers which
tables have set such a timer since the firing last moved on (`game/relapses.rs`), and pauses one that sets a timer in any of those. A sequel closes no circle.
A circle may also climb before it falls back, as when one timer sets another for a moment later, and that sets the first again. So a timer that is set in
one of those tables is measured against the time that was fallen from, and not only against the one that sets it.

**Tests.** `an_overdue_timer_that_writes_its_own_row_back_lets_others_pass` and `two_overdue_timers_that_set_each_other_let_others_pass`, in the world's `payroll.rs`.
Circles and chains of two and three tables are in `bulk.rs`.

**Cost.** The others still wait for the first second, until it counts as overdue.
