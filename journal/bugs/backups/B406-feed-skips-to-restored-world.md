# B406. `changes --after` skipped committed changes if the world had been restored

**Found by** the outside test of the connectors.

**How it showed.** A reader resumed after position 7, exited with 0, and never got 8 to 12.

**Cause.** The feed took any position for one of the life that it read.

**Fix.** It fails unless a commit of this life, with a module, ends at that position. A life leaps over its predecessors' positions, so that covers restores and accepted losses. Lives can share positions if disks were put back, so a cursor may also name its life, and must if they differ there.

**Test.** `feeds::a_feed_does_not_skip_to_a_restored_world` and `a_feed_does_not_go_on_from_a_position_that_two_histories_have`.

**Cost.** A position in the middle of one input, which the feed never prints, is refused.
