# B8706. A failed timer's zero became its period

**Found by** the outside test of upgrades at 2f4e801e.

**How it showed.** As [B8705](B8705-zero-passes-through-a-function.md), once `reprise timers retry` had put the timer back.

**Cause.** A new role was checked only against the tables.

**Fix.** From revision 9 it is checked against the failed timers too, as they will be after the switch, and the publish fails.
Giving the timer an obstacle would have let the publish through, but an obstacle is for good, so the gift could never have been paid. Failing loses nothing: publish the mend without `every`, retry, and then add it.

**Test.** `nor_does_one_that_holds_a_zero_in_a_failed_timer`, in `world/tests/scenarios/roles.rs`.

**Cost.** One more publish, in that case.
