# B9805. A job that a publish moves to another table takes its old cursor along

**Fixed.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A game moved its purses to a table with another key, in the guide's way: both tables are there for a while, and a later upgrade drops the old one. That publish came while the hourly payday was part way through the old table.
It did not wait. The job went on in the new table from the bytes of the old key, and one payday paid about 240 of 8,000 heroes twice, in 3 runs of 3. With keys that sort the other way it would pass rows over, as in [X11](X11-job-across-a-new-key.md).
In the control the publish comes after the sweep.

**The promise.** `Tx::sweep`: "Every row that exists throughout is visited exactly once". The guide: a job "sweeps the whole table once in each period", and an upgrade that changes its table's keys waits for it.
It takes a module that changes which table a job sweeps, and the guide does not warn of that.

**Cause.** Read. A cursor names its table, but `sweep` (`sdk/module/src/sweep.rs`) cuts the name off unread. The switch waits only for tables whose converted rows have other keys (`Migration::rekeyed`), and a dropped table has no converted rows.

**Fix.** A cursor is a place in one table only. From revision 9 (`drops_wait_for_jobs`) an upgrade treats a table that it drops like one whose keys change: it waits for the jobs in it, and strands those that have failed there.
If the old table stays, the world cannot tell what the new module will sweep. So both SDKs fail the slice if its cursor names another of the module's tables, and say which. A job that runs once is kept as a failed timer, and can go on once a module sweeps the first table again.

**Not chosen.** Starting again in the new table keeps the letter of the promise, and pays the first heroes twice. Having every upgrade wait for every job would let two overlapping jobs hold up all publishes ([B3606](B3606-job-starves-an-upgrade.md)).

**What is left.** A module that was built with an earlier SDK still takes the cursor along if the old table stays. A repeating job fails for good ([B9871](B9871-moved-job-never-runs-again.md)). A table's name could also pass to another ([B9872](B9872-cursor-passes-with-a-name.md)).

**Tests.** Two in `world/tests/scenarios/switches.rs`, of which the first also shows the old behaviour at revision 8, and one in the TypeScript SDK's `jobs.test.ts`. The script no longer shows the bug.

**Cost.** An upgrade that drops a table may wait for a job. It also strands a failed job whose table was renamed since its last slice, as a change of keys does ([B9804](B9804-failed-timer-is-stranded.md)). A job that was moved between two tables with the very same keys used to work by luck, and now fails.
