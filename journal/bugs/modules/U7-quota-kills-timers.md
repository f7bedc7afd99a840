# U7. A world over its quota lost every timer that set itself again

**How it showed.** The quota was halved for a second, and the game's clock never beat again.

**Cause.** A timer's row is consumed before its transaction, so putting it back counted as growth.

**Fix.** From revision 5, the transaction is credited with the row that was consumed.

**Test.** `timers_that_set_themselves_again_go_on_in_a_world_far_over_its_quota`, in the world's `payroll.rs`. The simulator's model has the rule too.

**Cost.** Nothing.
