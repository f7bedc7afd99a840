# The promise check at revision 8

No client was given a wrong answer, and no acknowledged call was lost or doubled. One promise was late: FLT-9, by [B6601](../bugs/fleet/B6601-zones-wait-for-a-new-controller.md), which f116f0ee has too.
**Nothing that was merged after e5114aaa is covered.**

The checker wrote none of the code. All were debug builds on 32 shared cores, at loads of 80 to 300. So the fault test ran at 800 calls a second, and not 4,000, and each run had at most two minutes of faults.
It ran at 8f7fbb1c, at dbe4bd82, which has the split of the host and the pacing of the control plane, and at e5114aaa.

## The fault test

Each cell has the seed, the calls and the episodes of faults. Every run held. A run's calls include those made while it waited for its modules to be built.

| Kind | 8f7fbb1c | dbe4bd82 | e5114aaa |
|---|---|---|---|
| Plain | 81001: 161,231, 17 | 82001: 113,668, 19 | 83001: 88,065, 17 |
| `--operator` | 81002: 91,972, 9 | 82002: 80,147, 20 | 83002: 72,571, 16 |
| `--fleet` | 81003: 118,979, 6 | 82003: 272,305, 12 | 83003: 125,592, 9 |
| `--lives` | 81004: 6,290, 7 | 82004: 7,141, 11 | 83004: 6,775, 12 |
| `--matches` | 81005: 81,015, 11 | 82005: 243,763, 22 | 83005: 81,301, 15 |
| `--machines` | 81006: 103,546, 10 | 82006: 96,046, 18 | 83006: 97,688, 16 |

Those runs restored 181 worlds and played 435 matches. The longest wait for progress was 19 s at the first commit, under the highest load, and under 10 s at the others.

## The recorders

These are in `tests/known-bugs`. The storm now has three things that revision 8 promises anew, and an archive that is away during half of the faults.

- Watchers have overlapping queries of events in two tables, at minor version 3 or 2 (VIEW-6).
- Retries come under other administrators' names, and other names take spent keys for new requests (RUN-21, which the checker files under RUN-16).
- Repeating timers save the row that they were given (TIME-4 and 5).
- The archive is read at a position within each outage, and at the end (BAK-3, 4 and 13).

| Scene | 8f7fbb1c | dbe4bd82 | e5114aaa |
|---|---|---|---|
| `storm.py`, `archive` | 81101: 15,904 calls | | 83101: 36,416 |
| `storm.py`, `sleep archive` | 81104: 28,493 | 81104: 7,320 | |
| `storm.py`, `heavy` | 81108: 21,788 | | |
| `weather.py`, `wild old` | 81107: 18,531 | | |
| `post.py` | 81105: 10,935 | | 83104: 10,523 |
| `moult.py` | 81106: 2,909 | | |
| `sleepers.py` | | 82102: 822 | |
| `sleepers.py`, `rolling` | 81102: 635 | 82105: 761 | 83102: 695, **FLT-9** |
| `rolling.py`, `archive` | 81103: 25,256 | 82103: 41,857 | 83103: 36,016 |
| `mixed_versions.py` | 3,334 coins | 6,689 | 4,954 |

Storm 83101 alone checked 312,448 events at minor version 3, 511 keys under several names, 261 keys that another name took, and 469 repeating timers.

Three runs failed by the fault of the new parts of the recorder.

- In 81101 and 81103 the archive's journal seemed to differ. The checker had written into its own copy before comparing. The recorded rows are equal.
- In 81104 a retired node was not ready, since the storm had not yet mended the archive, and such a node stays until the archive has its log. It left five seconds after the mending. The storm now mends first, and the seed was played again.

**The checks can fail.** All 26 spoilt copies of record 81101 were caught. At first one was not, since a query at minor version 2 went unchecked. `sleepers.py`, `post.py` and `moult.py` caught their own 20, 9 and 10.
Played against f116f0ee, the storm fails each of the three new promises: 6,531 of 10,365 updates, 41 of 51 keys and 286 of 380 firings.

## The last release

The last three scenes above begin on f116f0ee, and upgrade under load. Between them they have an archive, sleepers, messages and matches. Nodes went back before the revision rose, by stops, kills, power cuts and wiped disks.

`core-2/old_programs.py` ran at the first two commits. Modules in Rust and TypeScript that f116f0ee built still run, and the Rust one's saved timer row keeps its advance. Its generated TypeScript client played through the upgrade with no failed call or missed event.
Of 33 uses of its command, 25 work at revision 8. The eight that read the archive refuse and name the revision. The changelog lacked that step, and now has it.

## The list

RUN-21, UPG-13 and BAK-28 are new, and RUN-17, RUN-19, TIME-4, TIME-9, BAK-27 and SEC-20 say more. Ids that [unreleased work](../decisions/unlanded-work.md) had used were passed over. These promise less than at f116f0ee:

| Line | What is less |
|---|---|
| TIME-2 | Progress now depends on the clocks (TIME-15) |
| LIVE-1, 2 and 5 | Their words are the same, but a power cut of over a day needs an operator, and clocks that disagree cost a minute |
| BAK-15 | The folders of matches are removed |
| BAK-10 | One world that fails stops them all, until it is excepted |
| BAK-4, 16 to 19 | A restore that is no copy, or a rewind, needs revision 8 or the old command. A restore waits for the cluster's own archive |
| RUN-16 | A key "runs no more", where it "was remembered". A busy backend may now be throttled, or make another's late UUIDv7 expire |
| UPG-1, UPG-6 | Adding `connect` and widening an `f32` now break clients, and other widenings close some |
| UPG-8 | A client that gives no `minor` is closed |

## A changed test

e5114aaa lets `backups` fail while one test of a failing archive waits to begin. Its end condition is the same, but it is a little looser. Once any node has dropped log, any error passes, and those lines also satisfy the later wait for trimming during the outage.
The test now accepts only the error of a gap, and counts only the lines that come during the outage.

## Not covered

- Of the new lines: TIME-15, OUT-6's clocks, RUN-16's day and its limits, UPG-13, BAK-15, 26, 27 and 28, and the additions to RUN-17, RUN-19, TIME-9 and SEC-20. [Another check](outside-check-of-restores-by-record.md) has restores.
- The scenes of full or stalled disks and of wrong clocks in `everything.py`, and its fleets of eight.
- Old folders and archives (UPG-11), the tutorial, and old clients in C# and Rust.
- S3, TLS, most promises of security, quotas, overload, large worlds, capped networks, separate machines and release builds.
- The model, `./x planted` and fresh seeds of the simulator.
