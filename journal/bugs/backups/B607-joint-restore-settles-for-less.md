# B607. `restore --with` settled for an archive that ended before the time asked for

**Found by** the outside test of the operator's tools.

**How it showed.** It exited with 0 and 1 of 21 writes.

**Cause.** The archive could not tell an idle world from one whose log was missing. The joint path always assumed the first, and the other paths the second (B612).

**Fix.** Each node writes a heartbeat with the last input of every world that it votes in. A time beyond the log's end is given only if a majority says that there was no more by then, or the world's deletion does ([the decision](../../decisions/restore-plan.md)).

**Test.** `restore_plans::worlds_that_are_restored_together_do_not_settle_for_an_archive_that_ends_too_soon`, and `only_a_majority_can_say_that_a_world_was_idle` in `archive/tests/facts.rs`.

**Cost.** A listing and a write for each node and interval, even in an idle cluster. An archive of an earlier release has no heartbeats, so a joint restore to a time fails there if a world that was not deleted had been idle since before it.
