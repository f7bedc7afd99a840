# B9808. A job that takes several slices in one call ends twice, and visits its last rows twice

**Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A payday that fires once took slices of 100 for as long as `budget_left()` allowed, reading its row again after each. The sweep said twice that it had ended, and 50 of 2,050 purses were paid twice, in 3 runs of 3.
In the control it takes one slice in each call.

**The promise.** `Tx::sweep`: "Every row that exists throughout is visited exactly once". Nothing says that a reducer may call it only once, and the guide advises working until a tenth of the budget is left.

**Cause.** Read, and borne out by the control. A slice that leaves rows stores the job. The last slice of a job that does not repeat stores nothing, and takes its row to have been deleted as it fired (`sdk/module/src/sweep.rs`).
So the row that the slice before it stored in the same call stays, and fires again with the earlier cursor.
TypeScript's `sweep` (`sdk/typescript-module/src/jobs.ts`) has the same rule. It updates its argument, so a plain `while` loop would do this there. That was not run.

**Fix.** In both SDKs, a last slice deletes the job's row if that is stored with the cursor that the slice began from. A row that the reducer has set for a new sweep has another cursor, and stays. A module gets the fix when it is built again.

**Test.** `a_job_that_takes_several_slices_in_one_call_visits_each_row_once` in `world/tests/scenarios/payroll.rs`, and its namesake in the TypeScript SDK's `jobs.test.ts`.

**Cost.** One more read at the end of a job, and a copy of the cursor in each slice.
