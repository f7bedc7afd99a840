# B801. A repeating job visited its whole table once, and then only its last slice

**Found by** the outside test of modules, upgrades and timers.

**How it showed.** A payday with an `every` column paid 250 purses three times. 200 of them were paid once.

**Cause.** `sweep` stored the job after each slice but the last. A job that does not repeat has no row by then. One that repeats kept the last cursor, and the due time of its last slice, so it also drifted.

**Fix.** In both SDKs, the end of a sweep clears the cursor and stores a repeating job. The first slice notes in the cursor the due time that the world gave the row, and the last puts it back. The note lies between the key and the table's name, so nodes read cursors as before.

**Other ways.** The SDK could work out the next due time from the period. That would repeat the world's rule for catching up after an outage, in two more places.

**Left.** The fix is in the SDK, so a module must be built again. A cursor that the bug has left behind must be cleared, or the first sweep is short.

**Test.** `a_repeating_job_visits_every_row_in_each_period_and_does_not_drift` in the world's `payroll.rs`, and `sdk/typescript-module/tests/tests/jobs.test.ts`.

**Cost.** A repeating job makes one more lookup in each slice, and its cursor is 12 bytes longer.
