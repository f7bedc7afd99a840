# B401. `restore --all` lost or doubled the first message between two worlds

**Found by** the outside test of the connectors, and as B601 the outside test of the operator's tools.

**How it showed.** A hub sent one coin to each of six worlds, and the cluster was lost. The restore exited with 0, and 95 of 100 coins came back.

**Cause.** A world joined the group that must agree only if its own state named a peer. A world whose archive ended before its first message named none, and was sent at once.

**Fix.** Every world is replayed before any is sent, and a world is in the group if either side names the other (`cli/src/backup/plan.rs`, [the decision](../../decisions/restore-plan.md)).

**Test.** `restore_plans::the_first_message_between_two_worlds_is_neither_lost_nor_doubled`, and `restore_seeds`.

**Cost.** No world opens until all have been replayed. States beyond 1 GiB in all are replayed twice, so the group no longer has to fit in memory.
