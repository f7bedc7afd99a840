# KN-43. A world that is made just after a machine dies can wait for `node lost`

**Open.** No fix exists. It was found by reading the journal.

**How it shows.** c dies. Before that is noticed, a world is placed on a, b and c. That alone does no harm. But if b then loses power before c's seat has been given up, the world waits. If two of the three were dead, it never starts, and must be deleted by force.

**Why it stays.** Asking the founders first only moves the moment, since one can die just after it has answered. From then on this is [WEAK-12](WEAK-12-power-cut-beside-a-seated-absentee.md):
a cannot tell that b and c did not start the world, commit a write, and then lose c and put b back. For the same reason, a world with two silent founders cannot be founded again elsewhere. They may be a majority that is only cut off.

[B204](B204-world-founded-on-ended-lives.md) closed the case in which the death was already known.

**Test.** `a_world_that_is_placed_on_a_dead_machine_starts_although_another_reboots`, in `crates/replication/tests/scenarios/known_bugs.rs`.

A second reader, who judged from this page alone, could not refute its argument.
