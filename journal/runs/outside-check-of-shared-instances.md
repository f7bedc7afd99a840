# An outside check of shared instances, and of the changed tests

It covers `c0cd0439f..e8f946887`, on release builds of that and of 2f4e801e. The machine was overloaded, so it says nothing of speed.

## The changed tests

These were read, and not run.

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `sender_makes_room_for_its_receiver` | Yes. It could end at a node that had needed no room | Stricter: fewer nodes count |
| The order of worlds in `sim --fleet` | By its reasoning, since the two fleets' played worlds could lie differently. No numbers of the failure are recorded | The bounds are the same |
| `has_sent_the_module` | Out of date: a module may now go by its hash | Yes |
| No sample is owed during a wait for reads (d9e305666) | Yes | **No.** While one such player is behind, every debt's deadline moves, even an unhealed copy's. And the node's own wait is trusted, however long. That player's view should be a last debt of its own, with a cap |
| A switch's two positions in `checks/history.rs` | Out of date | Yes. The model still fixes the positions |
| `only_a_gateway_that_is_crowded…` | No. The rule changed | **Not quite.** The batching case lands on the 40 ms cap, so any larger gap passes |
| Paths in panics | Out of date: the name changed | Yes |
| `a_world_whose_latest_settings_are_lost_is_not_opened` | Out of date: there are two files | Stricter: it tries the loss of one, and of both |
| The rebuild queue's, now in `copy_queue.rs` | No. It moved | Yes |

The script of B8906 went with its bug. No other assertion was removed.

## Finds

Both scripts are in `tests/known-bugs/modules-speed`, and both concern the fix of [B9805](../bugs/modules/B9805-cursor-of-another-table.md).

**A cursor passes with a table's name** (`cursor_passes_with_a_name.py`). A publish renames `purse` to `old_purse` and adds a new `purse` with another key. It does not wait, and the job goes on in the new table from the old key.
One payday paid 269, 248 and 226 of 6,000 heroes twice, in 3 runs of 3, and none in the control. `sweep` promises to visit each row once.
`check_table` knows a table only by its name, and `rekeying` counts only tables that are dropped or rekeyed. It should also count one whose name goes to a table other than its heir.

**A repeating job that is moved never runs again** (`moved_job_never_runs_again.py`). If the old table stays, the slice fails as intended. But a repeating job is not kept as a failed timer, so it keeps its cursor and fails in every period.
No sweep ended in four periods, no timer was listed as failed, and the log had only warnings, in 2 runs of 2. The control went on. The later publish that drops the old table waited five minutes and failed, in the one run that tried it.
The guide says that such a job "sweeps the whole table once in each period". It could give up that one sweep, with an error in the log.

## What held

The changes to the sandbox, world, store, executor, builder, archive, past and both module SDKs were read.

- **Shared instances.** Two runs on three nodes made 8,783 calls, in 6 worlds and 2 matches of a Rust module and as many of a script. The calls soiled statics, globals and prototypes, and then returned, failed, panicked, looped, recursed, grew memory or ran out of it.
  Every probe gave the same answer in every world, and each script saw only its own setting. The scripts' rows were exactly those of their acknowledged calls. `verify` passed in all nine tries.
- **Events after a switch.** In 12 publishes, each beside a killed or paused node, three watchers heard both events once and in order 31 times. The other 5 times came with a paused node, and the watcher was told that its view was loaded again.
  `restore`, `sql --at`, `history`, `bisect` and `replay` were right around a switch's two positions.
- **The last release.** Three folders of killed nodes, with 13 worlds and two upgrades that emit events, replayed to their logged hashes. The 12 played worlds opened with the same rows. From its archive, three histories were read and two worlds restored whole.
- **The builder.** One module had the same bytes from another folder and another copy of the SDK, whose path had spaces and `=`.

## Leads

- `changes --after` refuses the position that `publish` prints, if events follow it, and blames a restore. The feed's own cursors are one higher.
- An upgrade that drops a table may take any timer's bytes for a cursor, if they have the shape of that table's key and the column is called `cursor` or the SDK is early. Read only.
- Not run: the first find in TypeScript, whose check is the same; secrets and declared memory; quick builds; the wrapper with rustup's own linker; the last release reading an archive with spare settings.
