# D17. A restore that was cut short could not simply be run again

**How it showed.** The second run said that two worlds had had the name, and `sql --at latest` chose the half-filled one.

**Cause.** The unopened world is archived as a life of its own, and was counted.

**Fix.** A life whose log ends in the middle of a restore, and which a replay finds unopened, is not counted. `backups` lists it as a problem.

**Test.** `lives::a_restore_that_was_cut_short_can_be_run_again`.

**Cost.** Choosing among lives, and `backups`, read up to 32 segments of each, and replay an unopened one.

**The original case, run again.** The new cluster now needs `--found` with the old founding's id. The second restore then succeeded, with all 400,000 rows.
