# B3503. After a restart, a slow waking primary gave calls the world's old time

**Found by** the outside check of the core at 38b04800, in a recorded storm. 495c5681 has it too.

**How it showed.** All voters restarted while worlds slept. A call in the first four seconds got the time of the world's last entry, if waking took over a second. A timer that it set for 70 s fired within 4.5 s.

**Cause.** Clients wait for a waking copy only so long. After that a primary with no state logs what replicas forward, but its world's clock had never been set, and counted from zero.
A primary waits for new calendars to settle if its time is far behind them. That check took a copy without a state for a new world, since both are at position 0, and so asked the directory's clock.

**Fix.** Two rules, both asked by `Beginner`.

- A primary that is loading its state, and has not learned the world's time in this process, logs no input.
- One that has no state to load judges the calendars by the clock that will stamp its entries. So it waits until that clock may step.

**Options that were not built.** The second rule alone lets time stand still during the load if the calendars are behind the world.
Barring every primary without a state would stop a world whose other voters are unwilling to lead, although the clock is usually known. The record of a sleep has no time, and those that releases wrote would still lack one.

**What remains.** A primary that has lost its snapshot and has just restarted has only the calendars to go by. If one of them is also behind the world, entries repeat the world's last time until it hands over.

**Test.** The scenario `primary_is_slow_to_wake_after_a_blackout` failed 11 of 20 seeds without the fix. Either rule alone passes it, since the lead soon reaches the fast copy; the need for both comes from reading.
The finder's script passed eight restarts with the fix. Run beside it without the fix, it failed at the third.

**Cost.** Such calls wait for the primary's load, or for its hand-over to a copy that has a state.
