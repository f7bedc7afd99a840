# B9933. A repeating job that took several slices in one call lost what its visits wrote to its row

**Found by** the outside check of samples and jobs, after [B9808](B9808-slices-in-one-call.md)'s fix. 2f4e801e has it too.

**How it showed.** Each visit added one to a column of the job's stored row. Nine purses were paid, and the column said two.

**Cause.** A slice takes from the stored row each column that the reducer has left as it fired. After the first slice such a column differed from the fired one, so it passed for the reducer's own change, and overwrote what later visits had stored.

**Fix.** In both SDKs, a slice compares with the row as the slice before it stored it. A module gets the fix when it is built again.

**Test.** `a_repeating_job_keeps_what_each_of_the_slices_of_one_call_wrote_to_its_row` in `world/tests/scenarios/payroll.rs`, and its namesake in the TypeScript SDK's `jobs.test.ts`. Only the second was seen to fail without the fix.

**Cost.** A repeating job is packed once more in each slice.
