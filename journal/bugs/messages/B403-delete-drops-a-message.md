# B403. A plain deletion dropped a confirmed message

**Found by** the outside test of the connectors.

**How it showed.** A player sent coins out of a world while it was deleted. In 9 deletions of 54, the last confirmed coin never arrived.

**Cause.** The primary looked at the outbox only when it said that it was ready. The order that followed logged the end without another look, and calls were confirmed in between.

**Fix.** An order now holds new inputs back until the executor has run the whole log. The end is logged only if that state owes nothing, so no entry comes between the look and the end. `Debt` names what the primary knows, and a match's expiry goes by it too.

The old order on the wire now means the careful end, and a forced one has a new message from revision 7. So a node that is unsure of the revision errs on the safe side. Before revision 7, a forced deletion of a world that owes something falls back on abandoning it.

**Other ways.** The first version waited for the executor in every world, and failed two tests that delete a world in the middle of a long call. A world whose module cannot send now ends at once, if no entry that has yet to run could change that. One that can send waits for the call, or needs `--force`.

An end that is an input, and refuses itself, was considered and not built. The end is a check that copies find in the log without running anything, which is what lets a stopped world be deleted at all.

**Test.** The scenario `sender_is_deleted_as_it_sends`. In every run, the simulator now requires an empty outbox of each world that ends without force, a hold or a pause, and it counts a deleted world's crates. The first script then lost nothing in 30 deletions.

**Cost.** Inputs wait for about a commit at each order. A world that keeps sending may answer 504 where it used to be deleted.
