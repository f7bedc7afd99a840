# Outside check of checked restores

A tester who wrote none of it read the fixes to restores and to the archive's readers (2f4e801e to bb0351e3), and tried them on real nodes.
The nodes were debug builds, three or four to a cluster, on loopback with a folder for their archive. Each find was seen at least twice on the last build or the one before, has a control that passes, and was also run on 2f4e801e.
The causes were read, and not patched. Most of what held was run once, on the build from before the last few fixes.

## Finds

| Id | Grade | The fixes | What happens | Cause |
|---|---|---|---|---|
| B9964 | 1 | Missed it | Two worlds of 44 MB sleep on nodes of 200 MB, and a third grows to its cap. `--replace` of one sleeper passes its dry run, deletes the world, and cannot fill it. Nor can a second run | `room.rs` counts the leaving world's bytes as freed. A node keeps room for its largest sleeper, so deleting one of two frees nothing, and its free bytes stop at 0 |
| B9965 | 2 | B9705's caused it | The clocks were once an hour ahead, and the world of that time was deleted. A new world of its name is put back by seconds, and its time leaps an hour. An alarm that was due in 30 minutes rings | `last_time_of_name` reads every life of the name, of whatever line |
| B9961 | 2 | Missed it | After a loss, `restore --all --open --except staging` and then `restore --all` open the closed `staging` | `terms::settle` gives the flag's access to the names that stay pending too |
| B9966 | 2 | Missed it | A world is closed while its own folder takes no files, and the cluster is lost. The archived directory has the closing. `--all` gives a closed world, but `--world`, and `--all --at` an earlier time, give an open one | Those forms never ask the directory's last state |
| B9963 | 2 | B9403's caused it | A tenant's `--all --replace --at` is refused if any match of that time has ended. Neither `--except` nor `--accept-loss` helps, and the advice, `--as`, does not go with `--all` | `check_grant` refuses for every name that the record makes pending |
| B9967 | 2 | B8314's caused it | The last log file of an era that a loss gave up is damaged. A query, a copy and a replacement of a time in the whole present era all fail, even with its `--life` | `check_not_given_up` reads the end of each earlier era first |
| B9962 | 3 | B8312's missed it | Into nodes of revision 8, a world with a secret and no module passes the dry run, and fails after the record. The advised second run exits with 0, and the secret is gone | Those nodes lack the route for sealed secrets, and the check does not ask |
| B9968 | 3 | B8303's caused it | A name is deleted, and created again with no module. `sql --at`, `export --at` and `history --to` refuse a time before the deletion, and ask for `--life` | `check_not_replaced` applies whatever the point is |

## What held

- **Under load and faults.** For over two minutes, nodes were killed or paused every ten seconds or so, amid writes, messages, matches, snapshots each second, pruning, and a world that was closed and opened by turns. None of about 60 drills, dry runs, feeds and queries by age was refused. A feed that followed, and a restore after the cluster's loss, each had all 2,187 acknowledged writes.
- **Earlier releases.** For the four archives in `tests/old-data`, 96 drills, dry runs and feeds exit as with 2f4e801e. Two of them were restored, replaced and drilled again.
- **Mixed releases.** Against nodes of revision 8, a fork, a copy, a deleted world and a lost cluster's published worlds come back. `--replace` is refused with nothing changed, and works once the nodes are upgraded, even if they are held at revision 8.
- **Missing log files.** With four kinds of gap, 52 restores and queries at points around them exit as with 2f4e801e.
- **Orders** reach restored worlds that sleep, through every node, also after a restart.
- **Tenants** replace templates, live matches, and a world that is at its quota, also with a node down.
- **After an accepted loss,** only the time that was given up is refused, and only in the world that lost something.
- A rewind, the replacement of a poisoned world, restores in steps, and restores after ended lives' folders were deleted.

## The tests that were changed

- Five stories (one each in `lost_clusters.rs` and `sequels.rs`, three in `vouching.rs`) now accept a loss where they leave out a failed world. Their assertions are the same, and B8309's fix needs the flag. They are a little weaker, since the flag also passes over every other objection, and none first asserts the refusal. `damage.rs` asserts it, for one kind of failure. Each should assert `ExceptedFailed` before it accepts.
- `unrecorded.rs` expects `PrunedDirectory` of one cluster in place of `NoDirectory`, which is as strict. The model's archive tells the same cases apart.
- `restore_routes.rs` and the rig only share helpers.
- `restore_histories.py` allows one more outcome: the access that a life itself was last seen with, even if that is open. It also gains a check that a world is closed.

## Leads

- `--except NAME --accept-loss` is now the only way to give up one world, and it also silences the refusals for a directory that was ahead and for log that was given up.
- A `--replace` that is interrupted after its record seems to forget the read copies, which are read only from the live world.
- `--all --closed --except TEMPLATE` into staging, and then `--all`, seems not to mark the template as a possible fork.
- A real recovery by name, with `--closed` into a cluster with a new archive, makes a fork. Its matches would expire with their messages unsent until its outbox is released.
- A `world close` between the second check and the record may be lost.
- Not tried: S3, `verify`, damaged unsent files, two restores at once, and Ctrl-C at a fence.
