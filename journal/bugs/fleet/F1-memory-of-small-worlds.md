# F1. Small worlds took 10 to 30 times the memory that the documents said to allow

**How it showed.** 120 worlds of 2 MB, with no player, took each node to 3.1 GB in 40 s, and it was still growing. The documents allowed 288 MB.

**Cause.** The history for resuming views is forgotten in whole segments, and each table filled one of 2 MiB before any of it could go. It was aged only
every 3 s, and only when the world changed, so one that fell quiet kept up to 32 MiB for ever. And the table for sizing left out all that is not rows.

**Fix.** A segment is sized by what the history holds, and ageing closes any that is large beside the world's limit. That is done twice a second, and at
each audit. The same worlds now take 1.8 GB, and stay there.

Caps and placement went by rows alone, and weighed no world under 16 MiB. A node now adds up what its copies take beside their rows: 2 MiB each, their recent changes as they are, and five
times those for buffers, up to 12 MiB. Beyond 128 MiB that counts towards its fullness, and the steward logs it in the directory. A node that is full of it is given no world, and a creation that
needs such a node is refused. Nodes with `--memory-mb=1024` now stop at 51 of these worlds, where rows alone allowed some 380. They then held 1.4 GB, within that and the 800 MB that is allowed for a node.

At first a node's room outranked its zone, so a new world could get two voters in one zone when the third zone was full, and kept them. Now that creation is refused:
`a_crammed_node_does_not_put_two_of_a_new_worlds_voters_in_one_zone`.

**A rewind could then delete the world and be refused its restore,** in two ways. The nodes could be crammed by the time of the creation. Or they had room for the spare's rows and not for a
second lot, since a stopped world has let go of its rows and its deletion frees none. Waiting a minute helped only if the estimate was merely late.

Now all that can be refused comes first: the spare, and for a world of over 1 MiB a trial world that is filled beside it. After a refusal both are deleted. After the deletion, the new world is
created by force and filled past any cap, which only the cluster's own token can do. That costs a third restore, and a rule in the directory. If other worlds take the trial's room during
the restore, the nodes go over their three quarters by up to that much. The refusal of a creation was `malformed`, and is now `too_large`.

The tests are in `cluster/rewinds.rs`. The first met the refusal only now and then, and has given way to `a_rewind_finishes_although_the_nodes_fill_up_just_before_its_deletion`. Those after it restart the nodes with too little memory, and so meet it every time.
Like the spare, the trial leaves a life in the archive. One that was refused can never be opened, so `backups` does not list an unopened spare or trial among its problems: `a_trial_that_was_refused_is_no_problem_in_the_archive`.

**What cannot be had.** 1.2 bytes for each of `used_bytes` cannot hold for small worlds: an empty one takes 1.6 MB, and the last 3 s of changes, which resuming views are promised, may outweigh the rows.
The count is an estimate, of 17 MB for a world that took 18 in one run and 25 in another.

40 such worlds grow a node by 470 MB, which is five times the old allowance, where it was over ten. That is no leak. A heap profile has 7 MB for each such world: 2 of rows, 3 of the last seconds' changes, which are
promised to views that resume, and 2 of buffers and log. The allocator keeps the rest for its threads, and that grows little with the number of worlds.
[The table](../../../docs/operate/operations.md) now has those, and 1.3 for a large world's rows, where 1.26 was measured.

**Worlds that were admitted while idle could still all begin to change,** and a cap stops only growth. One node with `--memory-mb=2048` was given as many empty worlds as it took. Each then got 0.8 MB of rows, which is below any cap, and 20 kB of changes every second or two.

| | Worlds | Idle | Peak |
|---|---|---|---|
| e74c00ea | 834 | 1,266 MB | 4,363 MB |
| Now, in a debug build | 553 | 843 MB | 2,212 MB |

Placement now counts the first MiB of rows of each published world that is awake, since nothing later can refuse those. And once the worlds have fifteen sixteenths of their room, each keeps only its last 3 s of changes.
Those are bounded by what the processors can change, however many worlds there are. The peak is still 8% over the flag, and within the 800 MB that is allowed for a node. That is one run of each, by resident size, under no limit of the kernel's.

**Tests.** `tenants::memory::small_worlds_that_begin_to_change_keep_no_more_history_than_their_node_has_room_for`. The first MiB has only the run above. `ageing_leaves_only_the_fresh_changes_however_large_a_history_may_be`, in `query/tests/stories/resuming.rs`, and
`a_world_that_has_fallen_quiet_forgets_its_history_as_it_is_audited`, in `node/tests/views.rs`. For the counting,
`small_worlds_fill_their_nodes_by_what_they_take_beside_their_rows` and `a_node_that_is_full_of_small_worlds_is_given_no_more`.

**Cost.** A view in a small world that has been away for over 3 s is reloaded where it might have been resumed. The directory has another table and rule under revision 5, and a census another field.
A node holds at most one copy that is awake for each 4 MiB of its `--memory-mb`, and 42 more, before creations are refused.
