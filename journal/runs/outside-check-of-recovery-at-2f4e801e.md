# An outside check of recovery at 2f4e801e

It tried `recover`, `node lost`, `rewind`, forks and restores, with wrong clocks, a large world and earlier releases' archives. All ran on unchanged programs, as separate processes on one machine, with a folder as the archive.
The scripts are in `tests/known-bugs/operator-6`. Each find showed at least twice, and its control passed. Every cause was read, and none was confirmed by a patched build.

## Finds

| Id | What goes wrong | It takes |
|---|---|---|
| [B9702](../bugs/replication/B9702-node-lost-begins-no-era.md) | After `node lost --accept-loss`, new messages are `Delivered` and never run, HTTP calls reuse keys, and positions go down | Two faults |
| [B9701](../bugs/backups/B9701-full-world-is-not-restored.md) | A full world under the default quota passes its drill and is not restored. `--replace` deletes it first | Plain use |
| [B9709](../bugs/backups/B9709-directory-ahead-drops-new-worlds.md) | `restore --all --replace --at` deletes the worlds that were made since the clocks were put right | Wrong clocks |
| [B9708](../bugs/backups/B9708-age-on-slow-clocks-keeps-the-damage.md) | A restore to an age keeps later writes | Slow clocks |
| [B9703](../bugs/backups/B9703-lost-restore-opens-a-world.md) | `recover` opens a world that was closed and restored | Two faults |
| [B9710](../bugs/backups/B9710-directorys-era-cannot-be-chosen.md) | The directory's era cannot be chosen, so no world is restored under its name | Three faults |
| [B9706](../bugs/backups/B9706-replaced-life-is-not-marked.md) | No replaced life is marked as deleted, so restores to its idle moments are refused | Any earlier loss of the directory |
| [B9707](../bugs/backups/B9707-loss-takes-the-time-back.md) | An accepted loss takes a world's time back, and restores refuse the world | Three faults |
| [B9705](../bugs/backups/B9705-restore-takes-the-time-back.md) | A restore takes a world's time back | Wrong clocks |
| [B9704](../bugs/backups/B9704-lost-restore-takes-positions-back.md) | A name's position goes down when restores are lost with the directory | Two faults |

## What held

- **23 random histories** of two to four minutes (`recovery_histories.py`), with 78 accepted losses and about 350 restores and drills. They mixed payments, matches, deletions, forks, lost clusters and reboots with wrong clocks, and eleven began on f116f0ee.
  No step that should lose nothing changed a row, and each accepted loss kept just what the last disk had. They led to B9704 and B9706, and also met B9703 and B9707. Only the last seven checked whether worlds stayed closed. Their clients made one call at a time, and none during a fault.
- **A world of 480 MB** kept its rows through an accepted loss, a fork, a replacement whose primary was killed, and its cluster's loss. One that had grown to its nodes' cap was restored on nodes of the same size.
- **The four archives in `tests/old-data`** were restored, replaced, lost and restored again, with the same counts of rows and the same settings each time.
- **Payments from before an upgrade** from f116f0ee: each dry run that would have undone one side was refused, and `--all` delivered a waiting coin once.
- **`restore --data`** from an old folder was refused wherever a peer kept its side, with and without an archive.
- **A closed template and its match were rewound,** with a quota and a waiting message, and the cluster was then put back to between the poison and the rewind.
- **What a readmitted node set aside** had every write that was given up, and the restores that `recover` printed for a world's later writes and for an unlisted world brought those back.
- **A world that lost all three voters** was deleted by force and restored.

## Leads

- From an archive of f116f0ee, `restore --all --at` lists a world that an accepted loss of the directory had given up, and advises `--assume-idle`. That should bring it back. Only the refusal was seen.
- `restore --data` from a folder that predates a world's closing opens it, although the archive has it as closed. This was seen once, and `testers_for` means to trust the folder.
- With `--data`, a world whose module could not yet send seems to be checked against no peer, whatever a later module did (`read_log`, in `objections.rs`).
- If `recover` cannot read the archive at its first try, or is interrupted just after the directory goes on, no later run closes the worlds again.
- A voter vouches for an idle world by its own clock. While the world's time is behind that, a restore to a time may pass although the archive lacks writes from before it.
- After `node lost --accept-loss`, two branches give one position different states, and a restore's record names only the position.
- A fork of a world that is larger than the default quota should fail, since a copy gets no quota.
- Not tried: S3, worlds of gigabytes, `node lost --zone`, rewinds that are interrupted, and players' sessions through an accepted loss.
