# Moves must earn their cost

With short-lived worlds coming and going, the balancer ordered 600 moves in 90 s, a third of them of a few lasting worlds. The ideal is none, since each match is soon gone.

Only sparing young worlds would move lasting ones in their place. So the young are left out of the loads too, though not out of the memory. Besides:

- Work is averaged over 120 rounds and not 8, and an imbalance of 5% is tolerated.
- Leads are evened out by work and not by count, before any move is considered.
- A world that has moved rests for 120 rounds. A node takes one unforced copy at a time, and one a round.

Repairs and drains ignore all of this. A new controller takes every world for young, which costs two minutes and needs no stored state.

We first tied the rest to the repair grace. Tests that put repair off then never balanced, and an operator would have met the same.
The rules are proved in the planner's scenarios. The 90 s of churn have not been measured again, and nor has each rule by itself. A small `launch-night` moved no world.

Youth was first counted from the last break in a world's reports. In one test run a new node then got a fourth copy of four, which no weights explain unless a world that it led had turned young and left the count.
Ids only rise, so the controller now remembers the newest world that has lasted, and takes no earlier one for young.

A lead first moved only if the gap was twice its cost, so two busy worlds on one node were never parted unless another node led nothing. The gap is now one and a half times.
