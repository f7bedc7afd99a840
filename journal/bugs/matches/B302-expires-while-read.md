# B302. A match was deleted while it was read at a replica

**Found by** the outside test of the fleet.

**How it showed.** A match was queried twice a second at a replica, and expired on time.

**Cause.** Only the primary counted use. Local reads did not count even there, since they never reach the replicator.

**Fix.** A gateway tells its copy of every request to a match but one for its status. A replica passes that on, at most four times a second, as a `Forward` with nothing in it, which older nodes ignore. That word can be lost, so a gap in a copy's messages or the loss of a copy starts the count again.

**Test.** The scenario `match_is_only_read`.

**Cost.** One message within the node for each HTTP request to a match.
