# WARN-30. A node might be ready with a binary that could load no sleeping world

**No bug.** **Found by** the review of the manual's warnings at 2f4e801e. It is also the second half of K8-28.

**What was feared.** `/v1/ready` checks sleepers' snapshots without loading them, so a rolling upgrade might end on a binary that cannot. The remedy was to load one first.

**Why that is so already.** Copies that start asleep take turns to wake, and the first turn is at once. Waking ends a copy's check, and it then counts as unchecked until it has served.
So the first sleeper is always loaded before the node is ready, unless it does not fit in memory. A binary that cannot load some other world is found out only in that one's turn, within a second for each 50 worlds.

**Test.** The scenario `node_restarts_beside_many_sleepers` now requires that too.
