# B201. Two intact nodes of three never served, if one had been away before the third died

This is also KN-1. **It is still open where the first node's machine was silent,** as in a cut.

**Found by** the outside test of seats and storage. Two tests in `snapshots.rs` failed by it on a busy machine.

**How it showed.** Kill, pause or stop a. Five seconds later kill c, and bring a back. a and b took no write.

**Cause.** b and c gave up a's seat after two to three seconds, whatever had become of a. Giving it back needs c.

**Fix.** A node knocks at the port of a missing peer. While connections are accepted or refused, the machine is up, its mark is intact, and its life can come back. The seat is then kept for ten minutes. A silent machine loses it as before.
No quorum rule has changed. [The decision](../../decisions/absent-voters.md#when-to-give-a-seat-up) has the options.

**Test.** `reboots::a_voter_whose_process_was_dead_for_a_while_stands_in_for_the_next_that_dies`, `so_does_one_that_was_paused`, and the scenario `machine_falls_silent_after_its_process`.
The tests of archive loans, the clients' storm and three scenarios are back on default settings (KN-57, KN-58). In two of those scenarios the voter that falls behind is now killed, where it was cut off. Each has a twin that keeps the cut and the long wait.
Tests and episodes of a dead *machine* now make its port silent, where they only killed the process.

**Cost.** If a process has been dead for under ten minutes and another voter loses power, the world waits until the first is started or declared lost. It used to go on.

**What is left** cannot be cured without making [WEAK-12](WEAK-12-power-cut-beside-a-seated-absentee.md) worse, whose page has the argument. It is expected to fail in `reboots::a_voter_whose_machine_was_silent_stands_in_for_the_next_that_dies`. The way out is `node lost`, which loses no write there, and `node readmit` if that disk returns.
