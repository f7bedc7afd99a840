# B9871. A repeating job that a publish moves to another table, part way through a sweep, never runs again

**Open.** Found by [the outside check of shared instances](../../runs/outside-check-of-shared-instances.md). The fix of [B9805](B9805-cursor-of-another-table.md) caused it.

**How it showed.** The old table stayed, and the new module swept another. Each period's slice then failed, in 2 runs of 2. `reprise timers` listed nothing, and the log had only a warning. A later publish that dropped the old table waited five minutes for the job, and failed.

**The promise.** A repeating job "sweeps the whole table once in each period".

**Cause.** A slice fails if its cursor is of another table. A job that runs once is then kept as a failed timer, but one that repeats tries the same slice again, with the same cursor.

**No fix has been tried.** Beginning again in the new table would visit some rows twice in one period. The likeliest fix gives that one sweep up, logs an error and clears the cursor. B9805's fix was kept, since the job visited rows twice before it. Clearing the job's cursor lets it go on.

**Script.** `tests/known-bugs/modules-speed/moved_job_never_runs_again.py`.
