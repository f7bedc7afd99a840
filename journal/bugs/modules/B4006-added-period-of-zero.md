# B4006. Adding an `every` column made each waiting timer fire a thousand times a second

**Found by** the outside check of clients at b27bd50b. 495c5681 has it too.

**How it showed.** A table of timers that fire once gained a period with no default. A timer that was waiting fired 10,599 times in ten seconds.

**Cause.** A new column starts at zero, and a period of zero counts as the shortest, which is a millisecond.

**Fix.** From revision 7, such an upgrade is refused, and the message offers a default or an optional period. The same holds for a table of rows that becomes one of timers.
A period that a default, a migration function or an existing column gives is the author's own, and is taken even if it is zero.

Taking zero to mean "once" was weighed. It would change what existing rows do.

**Test.** `a_period_is_added_only_if_the_waiting_timers_are_told_what_it_is` in `crates/types/src/upgrade/review/tests.rs`. It also shows that revision 6 lets the upgrade through.

**Cost.** The default is asked for even if the table is empty, since a plan reads no rows.
