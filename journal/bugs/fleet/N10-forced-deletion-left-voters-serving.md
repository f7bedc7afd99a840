# N10. Voters of a world that was deleted by force acknowledged writes

**How it showed.** Two voters were down while their world was deleted with `--force` and restored. They came back while the directory was out of reach, and
acknowledged writes under the name, which its next world lacked.

**Cause.** `--force` freed the name after a wait, whether or not the world could still commit.

**Fix.** Force no longer skips that rule. If the end is not committed, every copy that could have a seat is asked to *abandon* the world: it logs a record, and takes
no more part even after a reboot (`replicator/abandoning.rs`). A commit or a fresh read takes two copies, so the name is freed once all but one have flushed that or
been declared lost. They are first asked whether they would, so a refusal changes nothing. A copy that has abandoned its world finishes the deletion if no one else does.

Two more ways round that were found, and closed. The count went by the asking node's listing, so after a move that it had missed, the leaver counted and the joiner did not. The
directory now deletes the world only if it has had no order since that listing. And a new machine answered for a seat whose old machine still ran. If any answer
may be of that kind, every voter must answer or have been declared lost.

**What cannot be fixed.** Two machines that are declared lost while they run, and that no other node reaches, look to each other just like two that are cut off, and
those must serve. `node lost` is the operator's word that this is not so.

**Test.** In `names`: `a_world_whose_voters_are_away_keeps_its_name_until_they_are_declared_lost`, which used to expect the forced deletion to go ahead, and
`voters_abandon_a_world_that_has_no_primary_before_its_name_is_freed`. The scenarios `forced_while_cut_off`, `forced_deletion_cut_short`,
`forced_during_a_move` and `forced_beside_a_replaced_machine`.

**Cost.** Availability: with two voters away or unable to write, a forced deletion waits for one of them, or for `node lost`. So it does with one away, if another has a new disk that is not yet seated.
A new record in the log, a rule in the directory, and two messages between nodes.
