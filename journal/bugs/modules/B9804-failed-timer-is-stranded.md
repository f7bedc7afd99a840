# B9804. Two harmless publishes leave a failed timer that can never be put back

**Open.** **Found by** the outside check of Rust modules at 2f4e801e.

**How it showed.** A payday failed after 50 of 100 purses. Each of two series of publishes then needed no flag and gave no warning, and `reprise timers retry` refused the job for good, in 3 runs of 3.

- `renamed`: one publish mended the job and renamed `purse`. The next widened the key of `guild`, which no job reads. The retry said, falsely, that "an upgrade changed the keys of the table that its job was part way through".
- `switched`: one publish switched the broken job off by taking away `#[due]`, and the next brought it back. The retry said that "an upgrade left no table of timers for its row", though the table is there, with the same columns.

The row is still listed, so it can be typed in again. The controls leave out the rename, or the first publish, and everyone is paid once.

**The promise.** TIME-13: a failed timer "is kept with its error until it is put back or dropped". `docs/guide/modules.md` has them kept "through upgrades", and names no exception.

**Cause.** Read, and borne out by the controls. A cursor keeps its table's old name, and `Rekeying::misleads` (`crates/world/src/game/upgrade/jobs.rs`) takes a name that it does not know for that of any table whose keys change.
And `FailedTimers::upgraded` (`game/failed_timers/upgrading.rs`) never looks again at a group that has an obstacle, while `convert_group` gives one to the rows of a table that has only lost its `due`.

**No fix was tried.** Rename the tables in kept cursors at the switch. Let failed timers follow a table that is not of timers, and judge that only when they are put back.

**Test.** `modules-6/b9804_failed_timer_is_stranded.py`, with `renamed` or `switched`, is expected to show it.
