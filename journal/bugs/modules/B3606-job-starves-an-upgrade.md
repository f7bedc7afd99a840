# B3606. A repeating job that was behind kept an upgrade of its table's key from switching

**Found by** the outside check of clients at 38b04800.

**How it showed.** A sweep took longer than its period. It ended 19 times in 40 s while the upgrade stayed `waiting`, and the publish failed after five minutes.

**Cause.** The upgrade looks for an empty cursor every 100 ms. The next sweep was already due, and began in the tick in which the last one ended.

**Fix.** From revision 7, when a repeating job ends the last sweep that an upgrade waits for, its reducer's timers rest for half a second, or until the switch. That is less than a timer may be late and still catch up.

**Left.** **Open** for several repeating jobs that overlap, so that one is always part way. The publish fails after five minutes and harms nothing. Delete all but one of their rows, publish, and put them back.
Resting each job until the others end would do for jobs in separate tables. But a job that is on time would then skip periods for up to five minutes, for an upgrade that may fail.
Jobs in one table need a rest for a single row, and only a table's first timer can fire. The design would be a set of resting rows in the upgrade's state, which timers pass over and which keep the periods that they are owed.

**Tests.** `an_upgrade_switches_between_two_sweeps_of_a_job_that_is_behind` in `world/tests/scenarios/payroll.rs`, which also shows the bug under revision 6. The next one is expected to fail. The simulator's model lacks the rule, since the job that meets its upgrades does not repeat.

**Cost.** One sweep begins up to half a second late.
