# Outside check of stops and guards at fa74359a

This was a short check of the release build, with nodes as separate processes on loopback. It confirmed no new bug, and left most of its leads untried.

## What ran, and held

Each case ran once, without its control.

| Area | Cases that no longer show |
|---|---|
| Memory | B2401, B2402, B2403 |
| Matches, tokens and calendars | B901 to B904 |
| Stops and forwarding | B1405 to B1408, B1411. In B1406, none of 15,634 calls ended as unknown |
| Repair and open files | B1005, B1007 |

In one new case, a node could open 4,096 files, and eight worlds made 40 calls each to a silent service. A ninth world's three calls to a healthy service each left in 0.1 s, with 150 files open.

## Seen once

A token with a quota of 1 MiB asked for a match of a template of 3 MB. The match was listed and never filled. The caller twice got 504 "ask for it again" after 5 s, and then 503 as the match expired. Only the node's log named the quota.
From reading, B901's fix sets the token's quota before the first row, and `match_creation` does not compare it with the template's weight. This was not repeated, and neither its control nor 495c5681 was run.

## Not checked

Disks (B1002), closed worlds (KN-28), restores and feeds were read and not run. Imports were neither read nor run.

## Untried leads

These come from reading alone.

- Repair may refuse an empty node as large as the one that died. `can_hold` counts a sleeping world's whole weight beside those that are awake, and counts declared memory, which caps no world. A world could then stay on two voters.
- Each transaction of `changes --sql` requires the last row of the one before. A reader that deletes the rows it has handled would make the rest of that run fail.
- The disk's reserve counts only net growth as unsaved. Rows that compress well, and are replaced by as many that do not, may bring B1002 back.
- A paused template that has a `connect` looks to refuse players' new matches.
- With two calendars in reach, a reader's `connect` gets the earlier one. In an idle world, one slow clock may then let in a player whose access has run out.
- A request that is passed on waits until the directory lists its voter as down. If that voter is paused while the directory is down, it may wait without end.
- A copy's other troubles take the place of a peer's word that its world is closed, and HTTP requests look only for that word. Local reads may then be served.
- `restore --data` under the same name trusts the folder's directory, so an old folder may open a world that was closed since.
