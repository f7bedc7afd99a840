# A client dialled the node that had just gone silent

**Found by** a trace of `failover`, before it was released. It came with [the new search](../../decisions/silent-nodes.md), so 2f4e801e does not have it.

**How it showed.** A paused node with about 2,400 players caused up to 4,500 dials, and the median dial came 80 ms later than in a first fault. Those players waited 200 ms more.

**Cause.** Each failure sets the time until which a node rests, and nothing cleared it. The node that is due first is dialled, and one that had never rested was due before one whose rest had ended minutes ago.
So a client whose own node had failed least lately dialled that one, and then waited out its head start. Clients with the same past also all chose the same survivor.

**Fix.** A search begins by forgetting the rests that are over, in all three clients.

**Test.** `a_silent_node_is_not_dialled_before_others_that_failed_long_ago`, which is replayed in TypeScript and C#.
