# B2601. A lost node's replacement is ready while the worlds that were made meanwhile have two seats

**Open.** No fix has been tried. It was found by the outside test of the core at fa74359a, and 495c5681 has it too.

**How it shows.** Wipe c, declare it lost, make 60 matches, and start c empty. Two seconds after all three nodes are ready, 25 worlds still have two seats. Stopping a, as a rolling restart would, stops them.

**Cause, by reading.** A new world's goal leaves a lost node out, and the planner adds it later, a few worlds at a time. Readiness looks only at the worlds that already name the node.

**To try.** A node is not ready while a goal is short of seats and it could take one.

**Test.** `tests/known-bugs/core-3/b2601_ready_before_third_seats.py`.
