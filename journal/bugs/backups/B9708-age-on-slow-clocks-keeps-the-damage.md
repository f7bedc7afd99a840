# B9708. While the nodes' clocks are slow, a restore to an age keeps the damage that it was to undo

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** The nodes' clocks are 20 s slow, and those of the store and the operator are right. `restore --replace --at '25s ago'` is meant to undo a write of 20 s ago. It exits with 0 and no note, and the write is still there. With right clocks it has gone.

**The promise.** BAK-1 for the moment that was asked, and TIME-2. It takes wrong clocks. A clock that is put forward by over a minute leaves its worlds behind in the same way, until `accept-clocks`, though that was not run.

**Cause, as read.** [B620's fix](B620-age-on-a-clock-that-is-ahead.md) refuses an age only if the world's time was ahead of the store's (`origins`, in `crates/past/src/lib.rs`). Nothing asks whether the inputs that it keeps reached the store long after the age.
An outage of the archive looks alike there, but a running cluster can be asked for its time.

**Test.** `operator-6/b9708_age_on_slow_clocks_keeps_the_damage.py` in `tests/known-bugs`.
