# An outside check of the operator's tools at e74c00ea

The code of restores and change feeds was read, and its likeliest faults were tried on release binaries. Clusters had three to six nodes, an archive in a folder, and no load. Feeds filled PostgreSQL 15.

## Finds

The scripts are in `tests/known-bugs/operator-3`. Each showed its bug at least twice, and passes with `--control`.

| Id | Grade | What shows | Cause, as read | In 495c5681 |
|---|---|---|---|---|
| B2802 | 1 | `restore --all` loses the last message of a match that ended just before the cluster was lost | A deleted world is left out, though its archive is ahead of its receiver's | Yes |
| B2801 | 2 | `restore --all` revives a match that an earlier `restore --all --at` undid, and so doubles a coin | A finished restore does not record where it left the old life | Not known |
| B2803 | 2 | A restore lifts a quota of 2 MB that came from a token or a template to 32 GB | Only a quota that was set by name is restored | Yes |
| B2805 | 2 | After a restore, a feed that is begun again leaves an undone table's rows in the warehouse | It resets only the new life's tables | Yes |
| B2807 | 2 | A `restore --all` that is killed while it removes its marks fails at every later run | Worlds that are open already are planned as lone restores | Not known |
| B2804 | 3 | A restored template refuses the keys of its living matches | A match names its template by id | Yes |
| B2806 | 3 | Once one of its `--tables` is dropped, `changes --sql` stores neither the last changes nor the reset | It fails before it prints `COMMIT` | Yes |

## What held

Each ran once.

- Five sleeping worlds were closed, opened, given a quota, made a template or deleted. `restore --all` kept each change.
- Five worlds slept through a rolling upgrade from 495c5681. A drill with `--at` passed, and a restore kept their access, quota and terms.
- All three founders were drained and retired under two sleeping worlds. A timer fired on time, a webhook's secret worked, and a drill with `--at` passed.
- The secrets of a sleeping world and of a deleted one outlived two rotations. After a restore, a repeated webhook ran nothing.
- Two restored matches expired, one after its outbox was released and delivered. A restored match's timer fired on time.

## Not covered

Rewinds, full disks, revoked tokens, accounts, stores that speak S3, `changes --follow`, and faults under load.

## Leads

- A message to a new match with `--expire-after 2` was refused, since the match had gone (seen twice, on a busy machine). A first message may be slow.
- A world that still has the setting `reprise-restore` takes a publish (seen twice). The changelog says that a half-restored world takes none.
- As read, a world that keeps that setting, is played and is then deleted is passed over by `--with` and `--all` in favour of its older life.
- As read, a rewind of a template has the effect of B2804.
- As read, the matches of a forked template do not hold their outboxes, so a copy for staging may send to live worlds.
