# An outside check of the core at 38b04800

No confirmed write was lost outside an accepted loss. Three bugs were found, and one of them gives wrong answers. 495c5681 has all three.

The release binary ran as separate processes. In all but one of the recorded runs, each node had its own disk, which could be frozen, filled, or cut off with its unflushed writes lost.
The machine was overloaded throughout, with up to twelve runnable threads for each core.

## The finds

| Id | Grade | What happens | Promise | Cause, by reading |
|---|---|---|---|---|
| B3503 | 2 | Just after all voters restart, a call to a sleeping world runs at an old time. A timer that it set for 70 s fired within 4.5 s | TIME-1, TIME-4, FLT-19 | A primary that takes over a second to wake logs forwarded inputs before its world's clock is set. `last_known_time` takes the world for a new one, so nothing waits for the calendars |
| B3502 | 3 | A sleeping match never expires while its status is asked for | FLT-18, FLT-19 | The status wakes it with a `Sync`, which counts as use |
| B3501 | 3 | A founder that once changed its peer address does not rejoin with a new disk and the same flags. It suggests `cluster init` | LIVE-6, FLT-5 | It cannot tell that it has moved, and the others prefer their `--member` to the listed address |

B3503 showed in both runs with default settings, and in five of six with short sleep. It did not in eight restarts of worlds that were awake, or in eight with calls six seconds later.
B3502 showed with default settings and an expiry of six minutes too. For B3501 the manual does say that an emptied founder needs `--peer`, under changing an address, and that works.

## The records

Settings were the defaults, but for an archive, an allowed host, and those that are named.

| Requests | Nodes | Faults | Calls | Result |
|---|---|---|---|---|
| Sockets, views, keyed calls, SQL by both protocols, imports and publishes | 8 | 14 of stalled or full disks and power cuts | 37,747 | Held |
| The same | 3 | 16 of those | 29,526 | Held |
| The same | 3 | 56 overlapping steps of faults and repairs | 8,744 | Held |
| The same | 3 | A rolling upgrade from 495c5681, then 15 faults | 39,199 | Held |
| The same | 8 | A rolling upgrade, then 13 faults and changes of nodes | 37,555 | Held |
| Messages, matches and deletions, with frequent snapshots | 3 | A rolling upgrade, with faults at each mix of versions and nodes that went back | 12,555 | Held |
| Messages, HTTP calls, deletions, forks and 73 matches | 8, and 3 | 45 of processes, links, disks and clocks | 41,007 | Held |
| Messages and HTTP calls | 5 | Two disks harmed and `recover --accept-loss`, three times | 9,298 | Held |
| 90 worlds that were idle for minutes at a time, and 97 matches, over 21 minutes | 8, in three zones | 15, most beyond the grace period | 731 | Held |
| 24 worlds that slept after a second, and 22 matches | 3 | 4 | 434 | B3503 |
| The same, with 39 matches | 3 | 10 | 977 | B3503, and one read as a match ended |
| The same, with 75 matches | 5 | A rolling upgrade, then seven bouts of overlapping faults | 1,853 | Held once upgraded |
| The same, with 55 matches | 8, in three zones | 12 | 1,179 | B3503, and seven late jobs |

The last five add sleep, expiry, repeating timers, jobs, webhooks, zones, and sessions that lapse: FLT-9, 15, 18 and 19, TIME-4 and 7, OUT-6, and RUN-2 and 3.
The three checkers caught all 27, 9 and 13 kinds of spoilt record. No call on a socket was refused during the two upgrades that counted them.

Receipts and a session also outlasted six outages of eleven minutes, with two or three full disks, two stalled ones, or two dead nodes.
With no outage, all stood after nine and a half minutes. After eleven, a guest's UUIDv7 got `key_expired`, and its plain key ran again (WEAK-14).

Some runs first failed for other reasons:

- One upgrade broke the model, since 495c5681 runs a batch of PostgreSQL's extended protocol as several transactions. The same seed passed once such batches went only to new nodes.
- Ten matches expired early while old nodes remained, as in B302 and B303. None did afterwards.
- The new checker lacked lapsed plain keys, a timer that was due after the run, and a local read that a copy answers as its match ends on time. The same records passed those checks once it knew them.
- One run stopped at B3501.

## The original scripts

None of 52 showed its bug.

| Scripts | Result |
|---|---|
| B101 to B103, B201 to B203, B205 to B207, B301 to B320, B401 to B404, B406 to B411, B1001 to B1005, B1007, B1101 to B1103, B1701 | Gone |
| B204 | Broken, since a killed process now keeps its seat. Gone with `--drop-stopped-after-ms 0` |
| B405 | Broken, since SQLite cannot read the feed's new SQL. Gone with DuckDB |
| B412 | Broken three times by a 504 on the second call after a publish. Gone with a wait of 25 s there |
| B1006 | Not run, for want of memory |

## Not covered

Corrupted memory, quotas, poison inputs, overload, large worlds, TLS, and the client libraries.

## Leads

- Seven jobs of 43 slices ended 7 to 10 s after they were due, around the return of one node with an old disk. They visited each row once. Without faults such a job took under 0.4 s. The overload was not ruled out.
- In B412's scene, the second call after a TypeScript publish took 3.4 s, or timed out, and later ones took 7 ms. A copy said that it was lagging. The cause was not traced.
- A primary that has no state yet, as in B3503, may judge other things by an empty `Progress`.
- One match was gone 1.3 s after it had answered a fresh read. It had been unused for 6.2 s before that, with an expiry of 5, so its end may have been proposed already.
