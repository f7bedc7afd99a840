# An outside check of the core at 495c5681

In a million recorded calls under faults, nothing acknowledged was lost, nothing ran twice, and no query, view or event was wrong.
Directed scenes found six bugs. The worst leaves players present for good after an outage. The other five are small.

The scripts are in `tests/known-bugs/core-1/`. They need `$REPRISE` and `$PROJECT`. The storm and B1806 also need root, `unshare` and `nft`.

## What was run

`storm.py SEED SECONDS NODES [MODE…]` runs the release binary as separate processes, and records:

- Fourteen players on sockets, whose client was written from the protocol's page. They pipeline, repeat and withdraw calls, change views, and resume with and without hashes (`minor=2`).
- HTTP callers with no key, plain keys and UUIDv7 keys, as guests, as the owner and with an issued token. The administrators also send SQL writes, and whole and staged imports.
- Fresh and local queries, statuses, the module's log, messages to a second world, and a publish every few seconds that adds or drops a column and a table.

Settings were the defaults, except that two storms let worlds sleep after 300 ms. The machine was busy, with a load of 35 to 150 on 32 cores. The rate was about 500 calls a second.

| Seeds | Seconds | Nodes | Mode | Faults |
|---|---|---|---|---|
| 2, 3 | 200 | 3, 5 | | One at a time: kills, reboots, stops, pauses, cuts, blackouts, wiped, old and damaged disks, `node lost`, drains, read copies |
| 4 | 240 | 3 | `sleep` | The same, after lulls |
| 6 | 120 | 3 | `costly` | The same, while most calls loop |
| 7, 12 | 100, 120 | 3 | `heavy` | The same, with bulk writes and costly watchers. Lanes were seen in 12 |
| 8 | 150 | 6 | `fleet` | Mostly retirements, `node lost`, and new or swapped peer addresses |
| 9, 5, 11 | 200 to 240 | 3, 5, 8 | `wild` | Fourteen overlapping steps at a time, with at most one wipe |
| 13 | 150 | 5 | `sleep wild` | The same. Copies were seen asleep |
| 14, 15 | 300 | 3, 4 | `wild old` | The same, with old images |
| 21 to 28 | One episode | 3 | `wild grow` | The same, while one founder grows to three voters |

That is 21 storms, 314 episodes, 1,008,782 calls and 522 publishes that went live. The script grew as they ran: seeds 2 to 6 had no slow readers, no third edition of the module, and no changes of address or retirements.
A seed fixes the draws of faults, and not their timing.

Each commit adds a numbered row to a journal. `check.py` replays that in a model, and looks up all that clients were told.
`check.py RECORD` also spoils an honest record in 20 ways, such as a lost call, a doubled call, a stale read and a missed event. The intended check caught each.

## Verdicts

| Promise | Checks | Verdict |
|---|---|---|
| DUR-2, DUR-3, DUR-5 | 775,618 acknowledged calls | Held |
| DUR-1 | 2,450 pages of log lines, and every read and view, show only what lasted | Held. No flush was slowed, and no unflushed write was dropped |
| DUR-4, DUR-6, DUR-9, DUR-10, DUR-14 | Wiped, old and damaged disks in the storms | Held for answers. Votes were not checked |
| DUR-18 | Two full disks gave `disk_full`, and the world went on | Held |
| ORD-1, ORD-5, ORD-9, ORD-14 | 830,427 journal rows; 70,579 failures | Held |
| ORD-2, ORD-4, LIVE-14 | 28,720 statuses | Held |
| ORD-3, VIEW-2 | 2,992,514 positions | Held on sockets. **Broken** for `logs`: B1802 |
| ORD-6, ORD-7, ORD-8 | 785,247 calls; 127,245 reads | Held |
| ORD-15, ORD-17 | Eight flips in a row (`flips.py`), four with the third voter away | Held. All mended, and two copies that differed stopped until the third returned |
| ORD-18 | One world over its quota: calls and an import failed, and a delete worked | Held, without faults |
| RUN-1, RUN-4, RUN-8, RUN-9 | 1,008,782 calls | Held. Publishes had no keys |
| RUN-6, RUN-7 | 216,280 refused, withdrawn or failed calls | Held. The answers to publishes were not checked |
| RUN-2, RUN-3, RUN-16, WIRE-12 | `receipts.py`: fifteen minutes, with a restart or wipe every 20 s | Held. Receipts were there at 595 s. At 900 s the session and the dated key were refused, and the owner's key was remembered |
| RUN-11 | `late_hello.py` | Held |
| RUN-15 | 2,251,317 sightings of an imported table | Held |
| VIEW-1, VIEW-3 to 7, VIEW-9 to 11, VIEW-18, UPG-1, UPG-6 | 15,633,886 results; 7,287 resumed views; 2,953 restored with hashes | Held |
| TIME-1, TIME-4, TIME-12 | Every journal row. No timer repeated | Held |
| TIME-9, TIME-10 | 2,998 arrivals and leavings alternated | **Broken** after an outage: B1806 |
| LIVE-2, LIVE-5 to 7, FLT-1, FLT-7, FLT-13, FLT-19, FLT-20 | Every node was ready within 30 s of all 314 mendings, and answers were right | Held. Moves gave the 307s of B317 |
| FLT-17 | 42 matches that were asked for as nodes were killed (`torn_match.py`) | Held. See B1803 |
| OUT-1, OUT-2 | 25,249 messages | Held |
| WIRE-1 | Every `Kept` in the storms | Held |
| WIRE-13 | Two scripts | **Broken**: B1801, B1802 |
| LIVE-1 and other bounds on gaps, LIVE-9 to 12, LIVE-15 to 19, wrong clocks, PostgreSQL's protocol, BAK, SEC, TOOL, and all others | | Not covered |

## Finds

Each script has a control, which passes. The causes were read, and not patched.

| Id | Script | What happens | Cause |
|---|---|---|---|
| B1806 | `b1806_players_never_leave.py` | Two disks fill, and a read copy's players leave. After 20 s the voters restart, the primary last. The players stay present, and `disconnect` does not run. 3 runs of 3, watched for up to 90 s | `sweep_partings` in `crates/gateway/src/retry.rs` gives up after 12.5 s under a primary, even one that cannot commit. The next primary drops those entries |
| B1801 | `b1801_log_gap.py` | A follower of the module's log loses 904 lines of 5,000, and `since` says that it lost none | `keep_logs` in `crates/executor/src/running/announcing.rs` drops old lines, and does not raise `logs_since` |
| B1802 | `b1802_log_goes_back.py` | The position of `logs` falls from one node to the next, so a follower behind a proxy gets lines twice | `reads_the_latest` in `crates/api/src/steps.rs` leaves logs out, and a copy answers even if it is behind `after` |
| B1803 | `b1803_template_over_quota.py` | A match of a template that is over its quota gets 504. It still does after the quota is lifted, until it expires | `template` in `crates/executor/src/running/snapshots.rs` never takes back the quota of an earlier attempt |
| B1804 | `b1804_reader_votes.py` | A node that runs with `--reader` votes, with no warning, if its name is listed as a voter's | `join` in `crates/directory/src/rules/nodes.rs` does not compare duties |
| B1805 | `b1805_part_blames_a_module.py` | Each part of an import is told that it "ran under an earlier module" | `import` in `crates/api/src/describe.rs` reads a part's empty result as counts |

## Other leads that were tried

| Lead | Result |
|---|---|
| A node is paused for longer than a receipt lasts, with calls in flight | No call ran twice after eleven minutes, on a primary or a replica (`long_pause.py`) |
| `Resubscribe` with hashes, issued tokens and staged imports under faults | Held in the storms |
| Hashes differ while a world has two seats | Held |
| A hello that waited in a paused node reopens an ended session, and throws out a newer one | It opened no session, after pauses of 0.1 to 5 s |
| B1806 on three nodes, with only the primary restarted | Not shown. The replicas probably still hold the entries in memory |
| The snapshot of a lone node's sleeping world is damaged | The world serves nothing, and says that it is fetching from a peer. It had one disk, as WEAK-1 allows |

## Leads that were not tried

- B1806 with fewer faults: anything that drops a parting for 12.5 s under a primary, such as a full room for uncommitted entries, or a rewind's fence that is then lifted.
- A fresh query that waits for its turn to be planned while its copy is rebuilt. `abandon_reads` ends only those that wait for a result, and the request still counts as synced.
- `PUT …/quota` takes two steps. A refusal of the second leaves the first in the directory.
- A publish's receipt ignores `destroy`, so another publish under that key may get the first outcome and not 409.
- A backup that is copied into a folder with newer, empty segments. Snapshots under a volume that is mounted late.
- A match that has ended may hold up a drain while the archive is down.
- The storms at 30,000 calls a second, with stalled disks, and with worlds of gigabytes.

The scripts of bugs that have been fixed since are in commit 659b060b.
