# B3903. One slow clock and a rolling restart make a call run in the past, and its timer fire early

**Found by** the outside check of the core at b27bd50b. 495c5681 has it too.

**How it shows.** One voter's clock is an hour slow, a world is idle, and the nodes restart one at a time. A call then sees a time that is behind by about as long as the world was idle. A timer that it sets for 90 s fires after 60.

**Cause.** A restarted copy sets its clock to the last entry's time, and so loses the idle time. A step needs every calendar in reach, so the slow one holds it back for a minute (`read`, in `node/src/host/clock.rs`). Inputs are logged meanwhile, and then the time steps to the median.

**Fix.** A clock that has started from the last entry is *stale*, and [its world logs nothing while a step is pending](../../decisions/time-in-doubt.md).
In this story there is no wait: a calendar that reads less than the world's last entry holds nothing back, so the time steps to the median before the call is logged.

**Tests.** The scenarios `outage_with_a_slow_calendar` and `outage_with_a_calendar_that_may_be_right`, which were both seen to fail with the planted bug `run-on-a-stale-clock`, and six tests in `host/clock.rs`.

**A hole in that fix.** Seed 10 of `outage_with_a_slow_calendar` failed at 2af64c02, and the check was right. The slow machine booted 16 ms before the next, so its calendar settled first, and it was the primary.
A settled calendar leaves out those far beyond it that have not settled. For those 16 ms the stale clock saw no step to wait for, and logged an entry ten minutes in the past. A real machine may boot many seconds before the others.
Now a calendar that is left alone in that way neither brings a stale clock level nor lets it run on. The wait ends when another settles, or with the node's minute. That seed and a seventh test in `host/clock.rs` were seen to fail first.

**What is left.** A restarted world that hears only two calendars, which differ, goes by the earlier: at once if it has only two voters, or they are under a minute apart, and otherwise after the minute.
If that one is the slow one, the time steps later, when a third is heard or the clock is put right.
That has no fix. The two runs in which one or the other is right look the same, and either choice fires timers early in one of them. To wait for a third would stop a world that has a majority.

**Cost.** After a restart, a world whose voters' clocks are over a minute apart may take no write for up to a minute.
