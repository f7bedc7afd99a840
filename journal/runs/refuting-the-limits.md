# Trying to refute the limits

The README lists [limits that may have no fix](../../docs/reference/guarantees.md#their-limits). Someone who wrote none of the code took each in turn. An argument stood if it showed two runs that a node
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

## At revision 8

A second reader took the eleven ids that the triage gives no fix, and what remains of three more. The standard was the same, and the method was reading alone.
**Every argument stands for the case that it names.** Three ids also cover cases that their arguments do not reach, which the second table lists.

| Id | What was tried against it | Why that fails | Its test |
|---|---|---|---|
| KN-8 | Read a digest that has gone from the directory's new archive | A cluster need have no archive, and no digest exists if the receiver lost two disks. `Unknown` is true | `messages::a_crate_that_was_on_its_way_…` |
| KN-14 | Spool to other nodes, or acknowledge after the store | The first only moves the bound. The second lets the store stop play | `archive_gap.py` |
| N46 | The new note of when a node last ran shows that an image is old | It shows the same after a long power cut, and nothing within a day | `founder_from_old_image.py` |
| WEAK-1 | Ask the archive, or the clients, who know later positions | Neither need have seen the write | `old_disk_after_node_lost.py` |
| WEAK-2 | The same, or a steady clock that has stood still | A paused machine shows that too, and is owed its vote | `known_bugs::a_machine_that_is_restored_…` |
| WEAK-3 | Have the new machine fence the old one | The old one is out of reach, and the only node that knew is wiped | `known_bugs::a_replaced_machine_and_…` |
| WEAK-4 | A lease. For its second half, demand a nonce of every request | A lease breaks FLT-4. A first publish has no nonce to give | `known_bugs::two_machines_that_…`. The second half has none |
| N96 | The archived directory knows of the growth | Only if there is an archive. The operator has already denied the growth, by a flag | `known_bugs::a_harmed_founder_and_…` |
| WEAK-5 | Skip only the poison input, and run the rest | Later inputs would have other outcomes than were acknowledged | `poison::a_rewind_that_accepts_a_loss_…` |
| WEAK-6 | A checksum on each reply | The bit may flip before it is computed | `divergence::a_row_with_a_flipped_bit_…` |
| WEAK-7 | Run the input more often | A lasting fault agrees with itself | `divergence::a_lasting_mistake_…` |
| WEAK-14, beyond its day | A filter that never forgets | It fills, and then refuses every new key | `late_retries::a_plain_key_runs_once_…` |
| KN-6, under a day | Ask the archive's store for the time | There need be none, and it may share the wrong clock | `clocks_ahead.py` |
| KN-17, beyond the free quota | Write the overflow to disk or to the archive | Disks are finite too, and TIME-13 allows the loss with its alarm | `failed_timers_discarded.py` |

**These parts could be fixed.** None was built.

| Id | The part | The fix |
|---|---|---|
| WEAK-1 | The cluster has an archive, and the old disk is older than the archive's lag, as any real backup is. The archive then proves the loss. Today the world serves first, and the alarm rings when it leaves that life | `node lost` could compare the surviving logs with the archive, as `recover` does, and ask for `--accept-loss`. That is an operator's command, so play would not wait. The two old disks of WEAK-2 involve no command, so there only the alarm is possible |
| WEAK-7 | The first run is right, and a passing fault strikes the second, which is lent without being compared with the first | Lend only a state that two runs have reached, and run again if they differ |
| KN-17 | The quota has more than 256 MiB free, or room for more than 500,000 timers | Keep them in a table, as its page says. That is much work, which is no argument here. The alarm rings, so TIME-13 holds |

KN-6's page also says that a node with no note takes an outage of any length on trust, as at its first start after an upgrade. The times of its log's files could stand in for the note there.
