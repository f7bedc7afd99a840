# Outside check of Rust modules at 2f4e801e

A tester who wrote none of the code read the module SDK, its macros, the builder, and the world's timers, jobs and upgrades, and then ran three real nodes on loopback. The machine was busy with other work.
The scripts are in `tests/known-bugs/modules-6`. No confirmed write was lost, and no copies differed.

## Finds

Each repeated, and passed with its trigger left out.

| Id | What happens | Takes |
|---|---|---|
| [B9801](../bugs/modules/B9801-upgrade-that-never-was.md) | `history` lists the writes of an upgrade that was given up, and `bisect` blames them | A publish that the check of new roles refuses |
| [B9802](../bugs/modules/B9802-dev-leaves-out-a-library.md) | `reprise dev` leaves out tables and reducers, `connect` among them | A game in two crates |
| [B9803](../bugs/modules/B9803-same-source-other-bytes.md) | The same source gives other bytes, so its upgrade reducer runs again | A path dependency outside the workspace, and two checkouts |
| [B9804](../bugs/modules/B9804-failed-timer-is-stranded.md) | A failed job can never be put back | Two publishes with no flag |
| [B9805](../bugs/modules/B9805-cursor-of-another-table.md) | A job goes on in one table from another's cursor, and pays rows twice | A publish that moves the job in mid-sweep |
| [B9806](../bugs/modules/B9806-event-of-an-upgrade.md) | An upgrade reducer's event reaches no one | Plain use |
| [B9807](../bugs/modules/B9807-shared-build-dir.md) | A publish sends another checkout's module | Cargo's `build-dir`, set to one folder |
| [B9808](../bugs/modules/B9808-slices-in-one-call.md) | A job ends twice, and pays its last rows twice | Several slices in one call |

## What was run, and held

`evolve.py` publishes random editions of a module under play, while a node is killed, stopped, paused or loses its mark of a boot every few seconds, and at the end kills all three.
Its four tables of 12,000 rows gain, lose, rename, move, widen and convert columns of nested types, and change their names, keys and indexes. A model in Python replays the acknowledged calls in the order of their positions.

| Seed | Editions | SDKs | Nodes | Calls | Faults |
|---|---|---|---|---|---|
| 1 | 6 | This release's | This release | 2,923 | 7 |
| 1 | 6 | This release's | Mixed with f116f0ee, at revision 7 | 3,283 | 7 |
| 3 | 10 | Both releases', in turn | This release | 4,985 | 12 |
| 3 | 10 | Both | Mixed | 4,885 | 13 |
| 4 | 14 | Both | This release | 6,643 | 15 |
| 5 | 10 | Both | Mixed | 4,291 | 11 |

- **Rows.** Every answer and every final row was the model's, and failed calls left nothing. The sampled indexes were in order, and had an entry for each row.
- **Jobs, timers and messages.** A repeating job paid each lasting row once in each of 151 sweeps, through changes of its table's key and name. Each call's timer fired once, and its message and outcome ran once, while their type grew.
- **The SDK's reads and loops.** `torture.rs` ran 3,300 rounds in a second world of those runs, with either SDK. It compares ranges, boxes, counts and reversed scans with a map, while the loop writes rows and nests other loops.
- **Extremes.** Due times and periods at the ends of their types, look-ups by keys of 200 kB, and a counter that runs out stopped no node. `init` knows its world's name, and its messages arrive.
- **A project that f116f0ee's `reprise new` made** builds with this release's command.

## Leads

These were only read.

- A due time that moves to another column may delete overdue rows without `--destroy`, if a timer of the table was already as late, as in a paused world (`roles.rs`).
- A repeating job whose reducer clears `every` in its row runs one more whole sweep if its table fits in one slice, and none otherwise.
- A player's bytes in any timer's row that end as a cursor does would hold up every upgrade that changes any key (`Rekeying::misleads`).
- The next game that runs an upgrade reducer has no `dealings`, so a replay for a joint restore does not note the receivers of its messages (`hand_over`).
- A message or an outcome that is on its way when a migration function changes a column's units keeps the old units, and no plan says so.
- A table called `session` compiles, but `tx.session()` hides it. `TAKEN_NAMES` lacks that name and `Tx`'s other newer methods.
- B9808 in TypeScript, and B9802 for a migration function.

Not run: cut links, disk faults, WebSocket players under the faults, prediction, matches, restores and the rise of the revision.
