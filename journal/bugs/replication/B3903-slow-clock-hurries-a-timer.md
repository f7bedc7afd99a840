# B3903. One slow clock and a rolling restart make a call run in the past, and its timer fire early

**Open.** **Found by** the outside check of the core at b27bd50b. 495c5681 has it too.

**How it shows.** One voter's clock is an hour slow, a world is idle, and the nodes restart one at a time. A call then sees a time that is behind by about as long as the world was idle. A timer that it sets for 90 s fires after 60.

**Cause.** A restarted copy sets its clock to the last entry's time, and so loses the idle time. A step needs every calendar in reach, so the slow one holds it back for a minute (`read`, in `node/src/host/clock.rs`). Inputs are logged meanwhile, and then the time steps to the median.

**Fix.** None has been built. These were weighed.

- *A restarted copy steps to the median at once.* Two calendars that have just started wrong would then take the world ahead for good, though the third is right. The minute guards against that.
- *Log nothing until the step.* One slow clock would then stop each idle world for a minute after a restart.
- *Count the minute for the node, and not for each world.* That helps a world that is first called over a minute after the restart, but not one that is called sooner.
- *Ask the peers for their copies' clocks,* which have run throughout a rolling restart, or keep each world's clock with the leads. That would be a whole fix, and needs a new message or record.

**Test.** `core-4/b3903_slow_clock_hurries_a_timer.py` in `tests/known-bugs` is expected to fail.
