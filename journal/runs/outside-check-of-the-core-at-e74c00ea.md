# An outside check of the core at e74c00ea

No confirmed write was lost outside an accepted loss, and no recorded answer was wrong. One minor bug was found.

## Method

The release binary ran as separate processes with default settings. `post.py` adds only `--archive` and `--allow-http`. The scripts are in `tests/known-bugs/core-4`.
Each node had its own ext4 disk, which could be frozen, filled, or cut off with its unflushed writes lost, and its own wall clock.
The scripts have no network, so set `CARGO_NET_OFFLINE=true` or build their modules into `$MODULES` first.

| Run | Nodes | Faults | Calls |
|---|---|---|---|
| `weather.py 2 190 3` | 3 | One or two stalled or full disks, power cuts, and clocks that were an hour wrong | 110,851 |
| `weather.py 3 200 8 usual` | 8 | Kills, pauses, cuts, reboots, wiped, old and damaged disks, drains, retirements and `node lost` | 117,115 |
| `weather.py 4 150 4 usual wild` | 4 | Overlapping faults | 77,184 |
| `post.py 1 150 4` | 4 | 25 of processes, links, disks and clocks, beside deletions, 12 forks and 52 matches | 35,051 |
| `post.py 5 170 8 long` | 8 | Six that outlasted the grace period, beside deletions, 16 forks and 75 matches | 50,148 |
| `post.py 2 60 5 loss` | 5 | Two disks harmed at once, four times, with two accepted losses | 19,094 |

`weather.py` records sockets, views, HTTP, imports, publishes, and PostgreSQL's protocol, by which 13,840 writes were confirmed. `post.py` records messages and HTTP calls.
The checkers caught all 27 and all 9 kinds of spoilt record.

Three runs first failed on documented behaviour that the checkers lacked. A nearly full disk fails calls, which keep their log lines (WEAK-10).
A fork ends its waiting messages as `Unknown`, and repeats its waiting HTTP calls under their keys. The same records passed once the checkers knew that.

Single scenes, whose scripts are not kept, also held: keyed publishes that were retried after reboots, a wipe, a fork and an accepted loss;
forks after an accepted loss; and forks of a world whose primary's clock was 40 days ahead or behind.

## Verdicts

"Held" means that these runs showed no breach. Ids that are not named were not covered.

| Group | Verdict | Held | Notably not covered |
|---|---|---|---|
| Core requirements | Held | BRF-1 to 11 | Divergence, the simulator, 20 GB |
| Durability | Held | DUR-1 to 6, 8, 14, 17, 18 | Scrubbing, failed flushes, formats |
| Order and agreement | Held | ORD-1 to 9, 14 | Corrupted memory, quotas |
| Calls and retries | **Broken**: RUN-7, by B2701 | RUN-1, 4, 6, 8, 15, and RUN-7 in every record | Receipts' expiry, the client libraries |
| Views and queries | Held | VIEW-1 to 6, 9 to 11, 18, 19 | Slow and costly watchers |
| Time, timers and presence | Held | TIME-1, 9, 14, and TIME-4 for single timers | Repeating timers, jobs, ten minutes of receipts |
| Progress | Held | LIVE-2, 5 to 7, 9, 14, and LIVE-21's probes | Poison inputs, overload, the speed of elections |
| The fleet | Held | FLT-7, 10, 11, 20, FLT-1's ten and FLT-17's writes | Zones, expiry, sleep |
| Upgrades | Held | UPG-1, 4, 6 | Replacing binaries, migration functions |
| Backups | Held, but barely covered | BAK-2, and 17 folders passed `verify` | Restores, rewinds, a failing archive |
| Security | Not covered, but for two | SEC-20, and SEC-2 for one rule | All else |
| Other worlds and the outside | Held | OUT-1, 2, 4, and OUT-3 in that nothing uncommitted left | Secrets, webhooks, the feed |
| Tools | Not covered | | All |

## The find

**B2701. A first publish over HTTP creates its world, and is then answered 307,** which means that it did not run. That happens if the world is placed on other nodes: 3 of 6 publishes on six nodes.
The world stays listed with no module. If it is created first, the same node passes the publish on. The cause was not traced. 495c5681 has it too.
In one scene with two full disks, three first publishes got 503, "this node has no copy", and their worlds were listed afterwards as well.

## Leads

- Calls fail as "nearly full" for a second or two after a full disk has room again.
- Under faults, 20 requests got 307 and were not passed on.
- By reading, `follow_upgrade` proposes an inquiry once a later publish has followed. If `check_room` or `take_share` refuses that, a publish that went live may be reported as not run.
- `fork` returns before the new world is archived. Meanwhile `backups` says that it has had no restore that was finished.
