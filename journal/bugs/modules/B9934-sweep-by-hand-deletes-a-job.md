# B9934. A repeating job was deleted if another reducer took it to its end

**Found by** the outside check of samples and jobs. [B9808](B9808-slices-in-one-call.md)'s fix caused it, and no release had it.

**How it showed.** A "pay now" reducer swept a stored repeating job in several slices. The job never fired again.

**Cause.** That fix deleted the row of any job that had not fired as a repeating one in this call.

**Fix.** A job with a period is never deleted by its last slice. As at 2f4e801e, it then runs that slice again by itself, so `sweep` still belongs in the job's own reducer, as its documentation says.

**Test.** `a_repeating_job_stays_if_another_reducer_takes_it_to_its_end` in `world/tests/scenarios/payroll.rs`, and its namesake in `jobs.test.ts`. Only the second was seen to fail without the fix.

**Cost.** None.
