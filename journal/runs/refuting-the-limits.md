# Trying to refute the limits

The README lists [limits that may have no fix](../../README.md#limits-that-may-have-no-fix). Someone who wrote none of the code took each in turn. An argument stood if it showed two runs that a node
cannot tell apart and that need different answers, or another promise that a fix would break. That a fix would be slow, or much work, was not enough.

**These fell,** and are bugs.

| The argument | What it missed | Bug |
|---|---|---|
| One machine has no second disk | Others may have joined | [N22](../bugs/replication/N22-one-founder-never-grows.md) |
| A transaction's size is bounded | Upgrades and restores are staged in many, and take effect in one | [N23](../bugs/backups/N23-import-is-half-applied.md) |
| Every message would have to wait for the directory | `revoke` can wait instead, for a lease | [N24](../bugs/security/N24-revoke-returns-early.md) |
| Every copy must hold the whole world | A node in a fleet has copies of only some | [N25](../bugs/security/N25-any-node-has-everything.md) |
| None, for a query's cost | | [N26](../bugs/queries/N26-hidden-value-by-cost.md) |
| Hashes are of states | They need not be | [N27](../bugs/storage/N27-wrong-write-is-never-caught.md) |
| The only other course is to trust one copy's memory | The archive | [N28](../bugs/backups/N28-archive-lends-no-snapshot.md) |
| Nothing on a restored machine shows it | Its hypervisor may | [N29](../bugs/replication/N29-restored-memory.md) |
| None, for what is not defended against | | [N30](../bugs/security/N30-not-defended-against.md) |

**These stood, for other reasons than were given.**

- *A failing timer would run for ever.* It could be set aside, or tried less and less often. But it is promised not to be tried again.
- *Calendars that jump look like an outage.* Not to a primary whose steady clock ran throughout. But they do look like calendars that have been put right.
- *No other copy can run a poison input.* The world could wait for a second fixed binary. But it is promised to go on with one.

**One seems not to be a limit.** A node was moved to another machine with a copy of its folder, took part in writes there, and returned to its first folder and mark, beside only a peer that lagged.
In six tries the world waited for the third node, and lost nothing: to seat the second life, both peers must have heard of it. That is no proof, so FORMATS.md keeps its warning.

The rest stood as they were. They were judged by reasoning alone, and the model was not run.
