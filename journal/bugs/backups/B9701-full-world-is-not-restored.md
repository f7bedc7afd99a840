# B9701. A full world under the nodes' default quota cannot be restored

**Fixed.** **Found by** the outside check of recovery at 2f4e801e.

<<<<<<< HEAD
**How it showed.** Timers took a world 67 bytes over `--world-quota-mb`, as they may. The dry run passed. `--replace` deleted the world and failed with "would pass its quota", as did `restore --all` after a loss.
=======
**How it shows.** The nodes have `--world-quota-mb 1`. Calls fill a world, and its timers then take it 67 bytes over, as timers, `connect` and `disconnect` may. The owner's `restore --replace --dry-run` passes.
The restore deletes the world, and fails with "the world's rows would pass its quota", as does its repeat. After the cluster's loss, `restore --all` fails in the same way although the drill passed. Without the timers both pass, and so does `--replace` if the name has a quota of its own.
The world is down until the operator gives it one, as the error suggests, and runs the restore again.
>>>>>>> check-recover

**Cause.** The owner's filling was given ample room only if the name had a quota of its own.

<<<<<<< HEAD
**Fix.** It is given that room under the default too, which is put back before the opening.
=======
**Cause, as read.** The owner's restore is given ample room while it fills, but only if the name has a quota: `impose_quota`, in `crates/api/src/quotas.rs`, returns at `Ok(bytes) => bytes?` when the default applies. A rewind sets that room itself.
Checking for room before the deletion would keep the world up, but it could still not be restored as it was.
>>>>>>> check-recover

**Cost.** Two more entries in such a world's log. A copy of such a world, or a token's restore, is still held to the quota, and is refused before anything changes.

**Test.** `restore_checks::a_world_that_is_over_the_nodes_quota_comes_back_whole_and_under_that_quota`.
