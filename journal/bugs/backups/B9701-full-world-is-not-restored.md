# B9701. A full world under the nodes' default quota cannot be restored, and `--replace` deletes it first

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** The nodes have `--world-quota-mb 1`. Calls fill a world, and its timers then take it 67 bytes over, as timers, `connect` and `disconnect` may. The owner's `restore --replace --dry-run` passes.
The restore deletes the world, and fails with "the world's rows would pass its quota", as does its repeat. After the cluster's loss, `restore --all` fails in the same way although the drill passed. Without the timers both pass, and so does `--replace` if the name has a quota of its own.
The world is down until the operator gives it one, as the error suggests, and runs the restore again.

**The promise.** BAK-27, BAK-10, and "If a check fails, the old world serves on". It takes plain use.

**Cause, as read.** The owner's restore is given ample room while it fills, but only if the name has a quota: `impose_quota`, in `crates/api/src/quotas.rs`, returns at `Ok(bytes) => bytes?` when the default applies. A rewind sets that room itself.
Checking for room before the deletion would keep the world up, but it could still not be restored as it was.

**Test.** `operator-6/b9701_full_world_is_not_restored.py` in `tests/known-bugs`, also with `lost`.
