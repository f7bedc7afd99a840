# KN-9. A world with one voter left stayed down beside a drained node

**Found by** the simulator's seed 6100042.

**How it showed.** Two voters were declared lost, and the only other node was drained. The world asked for a second voter for ever.

**Cause.** Neither the plan nor the directory would give a draining node a seat.

**Fix.** From revision 7 such a node is the last resort for a world with one voter left.

**What failed.** The first plan preferred a drained node in another zone to a sound one. An earlier revision passes over that order, so the world stayed down.

**Test.** The scenario `two_voters_lost_beside_a_drained_node`.

**Cost.** A drained node may get a copy back, until another can take it.
