# Outside check of the fixes to backups at b3f7bb81

Nine bugs were found. Three came with the fixes, and six are cases that the fixes miss.

## Method

The changes since `e74c00ea` were read, and each suspicion was tried on three real nodes with an archive in a folder.
The scripts are in `tests/known-bugs/operator-4/`. Each bug showed at least twice, counting its variants, and each script passes with `--control`.

## Finds

| Bug | Grade | What happens | Cause | Earlier builds |
|---|---|---|---|---|
| B3201 | 1 | If the hub is restored first, `restore --all` leaves out a world that was live, and exits with 0 | `left_behind` counts a loss that was accepted long before, in the same cluster | Not in `e74c00ea` or `495c5681` |
| B3207 | 1 | `restore --all` in two steps doubles a message | `outsiders` asks only live worlds, and a restored world lists no peers | In `495c5681` |
| B3202 | 2 | A world that one restore undid comes back with the next | `left_behind` follows no chains, and misses deleted and `--closed` successors | The scene could not be set on `495c5681` |
| B3203 | 2 | A match that has just ended loses its last message | `lost_outsiders` skips complete lives, and `find_among` offers only a name's last life | Not tried |
| B3204 | 2 | An old export revives rows after `restore --closed` or `--as` | `makes_copies` clears the ancestors | Not tried |
| B3205 | 2 | A return to the end of an old life doubles a message | `is_settled` skips the comparison with restored peers | In `495c5681` |
| B3206 | 2 | A message that waited at the point runs again, in a new match with the same key | `peers_after` ignores messages that the state has | In `495c5681` |
| B3208 | 3 | `restore --at` sets a quota that has since been lifted | `replay_life` falls back on the state's quota | Not in `e74c00ea` |
| B3209 | 3 | A restore that loses nothing is refused, and the advised `--with` fails | `recorded_outsiders` counts a match that began and ended after the point | Not in `e74c00ea` |

## What held

- PostgreSQL's copy from `changes --sql` matched the world in all 74 comparisons, through restores, publishes, restarts and repeats.
- Four worlds came back rightly from an archive of `495c5681`, in two steps, with no refusal and no new quota.
- `verify` passed seven healthy folders. One was written by `495c5681`, and three had been through an accepted loss.
- After one accepted loss of the directory, `recover` named the lost world and the lost opening, and closed a world again. A drill then passed.

## Not covered

Rewinds, DuckDB, S3, restores from data folders, damaged archives, and faults during a restore.

## Leads

- After `recover --accept-loss`, the advised restore of a world that was given up does not say that it keeps a message which its sender has forgotten.
- `--dry-run` passes a restore that is then refused for its messages.
- `excuse_lost_clusters` also seems to excuse a world whose archive had fallen behind before its cluster was lost.
- A call soon after a first publish took 4 s twice, and got no outcome in time four times. The load average was about 200, so slow compiling may explain it.
