# An outside check of restores at b08c5a47

It tried to break the fixes of B3801 to B3808, B3810, B3403 and B4103, on clusters of three real nodes with a folder for an archive. The manual's plain cases held. It found six bugs, of which a fix caused one.

## What held

| Tried | Result |
|---|---|
| Five worlds trade while others come and go, and the cluster is lost, three times over. Each time come a drill and one `restore --all`, which is killed at random requests and run again, and once more after it has ended | 15 runs, with 45 losses, 56 kills and 10,674 coins. None was lost or doubled, and no restore took a new flag |
| Of those, runs to a time, and runs that began on 495c5681 | 5 and 4. The one that was both had `--assume-idle`, as the manual says |
| The scripts of B3801 to B3808 and B3810 | All 9 pass. Those of B3804, B3805 and B3810 end in a refusal |
| The script of B4103 | No crash in 1,687 runs. That is weak evidence, since the bug once took 3,349 |
| A template and its matches, with messages waiting, through two losses | Each coin came once |
| Two rewinds, a restore of one world in place, a loss, a drill and `restore --all` | Each coin came once. The first cluster and the rewinds used a debug build of these fixes, to trip the fault |
| A waiting message follows a receiver that was restored first, even one that had lost the message before it | It came once, and the queue went on |
| A closed copy sends the same waiting message as the restored original | It came once. Both were told `Delivered` |
| One world is restored by 495c5681 in its own cluster, which is then lost | `restore --all` gave each coin once |

The machine was overloaded. Five more runs, of the first row or of B4201, could not set their scenes, since a creation or a deletion timed out. In another the drill was refused, as the archive ended before the time. None of those is counted.
A run in two steps among busy traders was refused, as the manual says it may be.

## Finds

Each showed at least twice, and not in its control.

| Id | Grade | What happens | At b27bd50b |
|---|---|---|---|
| B4201 | 1 or 2 | `restore --all --at` goes back too far, is played on, and is given up. A second try at a later time exits with 0, but goes back to the first's time, drops 50 archived writes and leaves a world behind. `add_former_heirs` obeys a world of the first try, although none survives | Passes. The fix of B3810 caused it |
| B4202 | 2 | A waiting message is lost if its receiver was restored without the sender, and that cluster is lost too. It is bound to an older nonce than any that is bound anew | Has it |
| B4203 | 2 | A lost world that was restored under a new name comes back again with `restore --all`, so both have its coins. Only deleted worlds are dropped for having a successor | Has it, as does 495c5681 |
| B4204 | 2 | A world that is restored from a data folder has no ancestor. A later `restore --all` does not compare with it, and a coin is doubled | Has it, as does 495c5681 |
| B4205 | 3 | A second run of `restore --all` is refused if an unrelated world's earlier life has lost its log. The drill passes, and the error names no world | Has it |
| B4206 | 2 | An undone world returns if the only world of the restore that undid it has been replaced by a copy | Has it |

## Not tried

S3, tenants' tokens, large worlds, wrong clocks, faults of nodes during a restore, and a new cluster with another archive. B3403 was read, but its own scenes were not run.

## Leads

- Against nodes of 495c5681, this command refuses to restore a deleted trader to its end, though nothing would be undone. So does that of b27bd50b.
- By reading, a copy of a copy can take back the first name after going back in time, and neither step is checked.
- By reading, the search that caused B4201 also refuses a restore by name after a try that was given up.
