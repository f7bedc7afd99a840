# An outside check of the operator's tools at b27bd50b

Outages of the archive, feeds, forks, rewinds, replays, drains, rotations and upgrades were tried on the release binary, with one to six nodes on loopback. Rewinds used the debug build, for its poison input.
The load average was about 40 to 110. Most scenes shortened the archive's intervals and its backlog. Causes are as read, and none was confirmed by a patch.

## Finds

Each showed at least twice, and passes without its trigger. There is no B4104.

| Id | Grade | What shows | Cause | In 495c5681 |
|---|---|---|---|---|
| B4101 | 1 | While the archive is away, a sleeping world answers 503 on nodes that hold more sleepers than fit, though no other world is in use. Such a node is not ready after a restart either | No copy can fall asleep, and an idle one makes room only for a lower id | It has B1001 instead |
| B4102 | 2 | After a loss is accepted during an outage of the archive, no moment of that outage before the last snapshot can be restored, and no alarm says so | The old life is sent nothing more, and the new one begins at a late snapshot | Yes |
| B4103 | 2 | `restore` dies of a segmentation fault now and then, with no word | It detaches threads as they end, which races in glibc 2.36's `pthread_detach` | Not run |
| B4106 | 2 | A signed-in React page plays on as a guest after its issuer is back, for up to as long as that was down | B3707's wait doubles without a bound | It has B3604 instead |
| B4107 | 2 | B3704 remains where guests are refused and the page's function makes an anonymous account | The page forgets that the function makes a new player each time | No |
| B4110 | 2 | B3702 needs no drain. Nodes that are down in turn for longer than the grace period leave a gap | A copy that was replaced is dropped with its spool | Not run |
| B4105 | 3 | One overdue match stops an import to a pattern | B3706's fix spares only a publish | Not run |
| B4108 | 3 | A template from an archive of revision 6 is restored as no template. Neither the command nor the changelog says so | Those archives lack the terms | Yes |
| B4109 | 3 | A feed whose tables have been quiet for the retention cannot resume, in a busy world | Its cursor moves only with a change | Yes |

## What held

- **Soaks.** Five runs took 47,019 confirmed writes through about 250 random operations: outages, kills, pauses, wipes, `node lost`, drains, replacements, rotations, publishes and forks. Two ran on 6caa5129, one of them from a rolling upgrade of 495c5681.
  Every write and message was in its world once, every fork was whole, every folder passed `verify`, and `restore --all` gave the same rows. In four, the feeds had every write at its position, though they had to resume after B3703. The fifth, on a mock of S3, had a gap that may be B4110.
- **Outages.** Spools outlasted a rotation, three retirements, a drain and a return, and voters that were away in turn. So did the log in 18 rolling restarts beside a store that hung, and in ten with reboots, kills or `--drop-stopped-after-ms 0`. An archive was also copied and replaced during its outage.
- **Upgrades.** About 50 commands ran from either release against nodes of either, at `--max-revision 6`, after going back, and at revision 7. The old command refuses the past of revision 7, as documented. No flag or variable has gone. Old nodes read a file from the new `rotate finish`.
- **Folders and archives of 495c5681.** Seven worlds opened whole after a clean stop and after a power cut, and came back from the archive, but for B4108. Rows, keys, failed timers, webhooks' ids and held outboxes were checked.
- **The tutorial.** Projects of 495c5681 in TypeScript and Rust kept their worlds under the new `dev`, and took the tutorial's changes to the module. The TypeScript tests passed.
- **Feeds and replays.** A warehouse in DuckDB that the old command had filled was resumed, begun again, and taken through a restore. It equalled the world each time. `replay --expect-same` passed the live module over ten spans with timers, imports, messages and calls.
- **Rewinds** kept rows, secrets and waiting messages beside a drain, between `switch` and `finish`, for a template with a match, and when the cluster was then lost.
- **Rotations.** A confined reader served through an upgrade in either order, two rotations and a new disk. Secrets outlived an accepted loss between `switch` and `finish`.
- **The fixes.** B3706's holds, with stages too. Of nine chains of narrowings and widenings, none showed more than B3610's page and B1907 admit. B3703, B3705 and B3708 are open.

[The table of features and operations](where-features-meet.md) has no empty cell. It has no column for an outage of the archive, which is where B4101, B4102, B4105 and B4110 lie.

## Not tried

The audit of memory, B3709 beyond reading its fix, a real store that speaks S3, TLS, the tutorial's pages in a browser, and its tests in Rust.

## Leads

- A node also detaches short threads, for PostgreSQL's catalog, the compiler and the console's history. It did not crash in 13 million `SELECT 1`.
- A rewind during an outage of the archive stops and asks for `--accept-loss` (seen once). The manual does not list that reason.
- `ArchiveGap`'s counter rose in two outages that left no gap.
- A soak with wipes, moves and restarts during one outage left a lasting gap, which B3702 may explain. It was stopped before its checks.
- As read, B4101 also keeps out new worlds and matches, and holds up repairs, once idle worlds fill the memory.
- `world match` once ended with `unknown`, since the match had yet to be filled, on a busy machine at `--max-revision 6`.
