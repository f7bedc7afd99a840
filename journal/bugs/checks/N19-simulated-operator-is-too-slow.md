# N19. The simulator's operator was too slow for a rewind of many steps

**How it showed.** Seed 536 of the scenario `removed_copy_comes_back` breaks liveness: "20s after the storm, a rewind has 2 steps to go".

**Cause.** The simulator's, not a node's. Its steps are a third of the tables' size, so a small world with many receipts has 80 of them. Each goes to any of
six nodes, of which three have a copy, and one that brings no answer waits for the operator's next turn. None is refused, and the rewind goes on to the end of the time.

**Fix.** In the calm the operator keeps to a node that has answered. In a storm each step still goes to any node. The check and its 20 s are as they were.

Since this eases the workload, two people who did not write it have checked it, and both accepted it.

**Test.** The scenario `rewind_in_many_steps`, which fails without the fix. Seed 536 now takes another course, and passes either way, so it is not kept.

**Cost.** None. Only the simulator changed.
