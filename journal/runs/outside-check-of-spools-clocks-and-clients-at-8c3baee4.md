# Outside check of spools, clocks and clients at 8c3baee4

This checked the fixes for KN-6, KN-8, KN-14, B3102, B3107, B3303, B3304 and B3602 to B3605, with release binaries on loopback. Each scene that held ran once.
Most scenes for the spool had a backlog of 100 kB, and the archive was a folder.

## Finds

| Id | Grade | What happens | Showed | Origin |
|---|---|---|---|---|
| B3701 | 2 | Adding a variant closes current clients without `--break-clients`, if a function once removed one. So does widening a number that was narrowed | 3 of 3 | B3602's fix |
| B3702 | 2 | A drained node that restarts deletes the log that it kept for the archive | 3 of 3 | 495c5681 has it |
| B3708 | 2 | A deletion that is not forced drops the replicas' spools, so a gap stays if the primary had dropped that log | 3 of 3 | Left by KN-14's fix |
| B3704 | 2 | A React page whose function asks for a guest loses that guest when it passes a new function | 2 of 2 | B3604's fix |
| B3709 | 2 | A React page that signs out while it loads makes its next call as the former player | 3 of 4 | B3604's fix |
| B3703 | 3 | A feed fails as the archive returns, before the replicas have sent their spools | 2 of 2 | Left by KN-14's fix |
| B3705 | 3 | After a rolling restart, overdue matches pass `--max-matches` | 2 of 2 | Left by B3107's fix |
| B3706 | 3 | One overdue match stops a publish to every world of a pattern | 2 of 2 | B3107's fix |
| B3707 | 3 | A guest's page calls a `refreshToken` that throws once a second, without end | 2 of 2 | B3604's fix |

Each passed with its trigger left out.

## What held

- **Spools.** Seven scenes each restored 22 of 22 points: twelve rounds of kills, the same for a world made during the outage, two wiped disks, three drains, a deletion, and a kill of all nodes with and without sleep.
- **A slow store.** At 300 ms a file the archive caught up under play, and a feed had all 1,373 writes.
- **Full disks.** Nodes that started on full disks dropped 154 MiB of spool each, and play went on.
- **Clocks.** A leap of two days fired no timer after a rolling restart, two kills of all nodes, one wiped machine, a fork or a restore. A timer fired after a real outage of 70 s. `accept-clocks` with one node down outlasted a kill of all.
- **500 senders.** Their receiver was deleted through a reader, once before a kill and once by force. All 8,578 outcomes agreed with the archive, and none was `Unknown`.
- **A token of 495c5681** paid under 442 keys through a rolling upgrade. A third were sent again after a rotation, a restart and a restore. None ran twice.
- **An issued token.** Twelve subscribers kept away from a confined reader through stops and kills. 38b04800 fails this scene.
- **B3602 to B3605.** Their five scenes pass, the conversions in C# too.
- **nginx between nodes.** All 200 of the owner's calls passed beside 3,493 requests from strangers. 38b04800 passes too, so this does not show that B3304's fix works.

## Not tried

B3301. A rewind with many senders, though a deletion with a body of 400 kB passed through a reader. A deletion beside a node of the last release. Rust clients, and an S3 store.

## Leads

- A cookie of 8,150 bytes got 400 through nginx and a forwarding node, once, where 38b04800 gave 200. The node's own cookie probably takes the line past nginx's limit.
- `Spool::send` removes a file after any error in reading it, even a passing one.
- After a failover every empty overdue match seems to count again, which would keep new matches out until they are due once more.
