# N63. A restore that was cut short before its first step counted as a namesake

**How it showed.** A world was deleted and its name created again, which is how a restore begins. `reprise restore` then said that two worlds had had the name, and `sql --at` chose the empty one.

**Cause.** [D17](D17-restore-cannot-be-run-again.md) left out only a life that ends in a step of a restore.

**Fix.** A world counts only if one of its lives has had a module. It is any of them and not the last, so that a world which has lost every copy and gone on empty is not passed over for an earlier namesake.

**Test.** `namesakes::a_restore_that_was_cut_short_before_its_first_step_can_be_run_again`.

**Cost.** `backups` lists a world that has had no module among its problems, and not among what can be restored.
