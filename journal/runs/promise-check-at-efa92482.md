# Checks of the promises

What came of checking [each promise](../../docs/reference/promises.md) again, after the last correction to the nodes. The checker wrote none of the code. Every node was its own process, on one machine of 32 cores whose load was 30 to 410.
The check was made at 0eb7221f, mostly of a release build. The fix of N103 came after it, and changes only the simulator. Of 178 runs, 173 held. [The other five](#what-failed-and-why) are below.

## The result

<!-- result -->

| Result | Count | Promises |
|---|---|---|
| **Broken,** by what is in brackets | 18 | DUR-4 (R19); ORD-18 (U12); VIEW-9 (N50); VIEW-16 (Q9, N88, N105); LIVE-1 (R17); LIVE-3 (N97, N105); LIVE-10 (N96); LIVE-13 (N53); LIVE-17 (N30); LIVE-18 (Q10, N30, N95); LIVE-19 (S17, F1, S15, N94, N30, N33); FLT-1 (N53); FLT-7 (K20); UPG-1 (N93); UPG-8 (N53, N106); SEC-2 (N40); SEC-10 (WEAK-17); SEC-13 (N53) |
| Held in a record | 59 | BRF-1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 13, 14; DUR-1, 2, 3, 5, 6, 9, 16, 17, 19, 24; ORD-1, 2, 3, 4, 5, 6, 7, 8, 14; RUN-1, 4, 5, 6; VIEW-1, 2, 4, 5, 6, 7, 10, 11, 12, 13; TIME-4, 9; LIVE-5, 6, 7, 8, 14; FLT-2, 11; BAK-1, 2, 6, 7, 8 |
| Held in a record, which tries only a part of it | 41 | BRF-11, 16; DUR-10, 14, 18, 21, 23; ORD-9; RUN-7, 8, 12, 13, 14, 15; VIEW-3, 14, 18; TIME-1, 2, 3; LIVE-2, 9, 15; FLT-3, 4, 10, 12, 13, 15; UPG-4, 6, 9; BAK-3, 4, 9, 13, 16, 18; SEC-3, 9, 15 |
| Held in a script, which tries a part of it | 79 | BRF-12, 15; DUR-7, 8, 11, 12, 13, 15, 20, 22; ORD-10, 11, 12, 13, 15, 16, 17; RUN-2, 3, 9, 10, 11; VIEW-8, 15, 17, 19; TIME-5, 6, 7, 8, 10, 11, 12; LIVE-4, 11, 12, 16, 20, 21; FLT-5, 6, 8, 9, 14; UPG-2, 3, 5, 7; BAK-5, 10, 11, 12, 14, 15, 17, 19, 20, 21, 22, 23; SEC-1, 4, 5, 6, 7, 8, 11, 12, 14, 16, 17, 18; TOOL-1, 2, 3, 4, 5, 6, 7 |

These open bugs break no promise of the list: N25, N99, N104, F3.

<!-- end -->

A promise counts as broken if one of the [known issues](../../README.md#known-issues) breaks it. For N88 and N93 the list lacks the very words, and the nearest promise is counted. The [limits that may have no fix](../../docs/reference/guarantees.md#their-limits) are not counted, but for WEAK-17.
*Held* means only that these runs did not break it. No run showed lost data or a wrong answer. None had a large world, and one machine has no power cut.
Most of the bugs in brackets were found in other ways, and these runs do not show them. The simulator found N104 to N106, which were added here after the check.

**Where the documents promise less than at dce1050.** No promise of the list has been reworded. These remain:

- The upgrade from dce1050 stops every node, and cannot be undone (UPG-8). A node that was replaced alone got no link to the others.
- An upgrade can fail for want of memory, as well as of quota (ORD-18). An import of over 256 MiB is refused, or goes in parts with `--piecemeal` (RUN-15).
- An issued token is not served while the directory is down (FLT-4), and a revoked one gets metrics and a player's status from a node that is cut off (WEAK-17).
- Some queries under a rule have no index any more, and so can be too costly (N50).
- Our clients empty a resumed view, and say that it is lost, while its second loading has been refused for ten seconds.

## Records

<!-- records -->

| Run | At 0eb7221f: seed (calls) |
|---|---|
| `reprise-chaos --lives` | 6447150 (17,551) |
| `reprise-chaos --rate 1500` | 6447140 (328,353) |
| `reprise-chaos --rate 300 --fleet --operator --machines` | 6447120 (125,603) |
| `reprise-chaos --rate 500 --fleet` | 6447170 (110,338) |
| `reprise-chaos --rate 500 --proxy --machines` | 6447160 (103,849) |
| `reprise-chaos --rate 600 --operator --machines` | 6447130 (201,007) |
| A cluster that grew from one founder, with an operator | 6447180 (49,052) |
| All links share 16 Mbit/s, among large imports and modules | 6447190 (21,433) |
| Faults and upgrades under the TypeScript and C# players of both releases | 6447240 (30,684) |
| Full disks, failed flushes and wrong calendars | 6447210 (37,972) |
| One copy is behind, one away, and the third has only the archive's snapshots | 6447220 (34,592) |
| One founder grows to three among crashes, and is wiped | 6447230 (25,035) |
| One or two founders grow among faults, and are then wiped or put back | 6447100 (26,832), 6447110 (25,798), 6447090 (26,999) |
| One or two founders grow, with harm while there are two voters, images from the midst of the growth, and a drain of the founder | 6447070 (25,080), 6447060 (25,712), 6447080 (26,672) |
| TLS everywhere, an archive in S3 and an operator | 6447200 (31,204) |
| dce1050's nodes are replaced, and the revision rises in a rolling restart | 6447250 (25,023) |

<!-- end -->

`reprise-chaos` ran for 180 to 300 s each time. In most of the rest, a script caused the faults for 50 to 100 s while `reprise-chaos record` ran.
The TypeScript and C# players count up by one with each call, so that every outcome, event and cached row can be judged. Those of dce1050 were built from its own sources.

The two rows about one or two founders are short random histories, 196 of them, with a checker of their own. Nodes are killed, rebooted, paused and cut off while others join,
and then one disk at a time is wiped or put back. Every answer to a write, a retry or a query is looked up in the final table, and hashes and primaries are compared all the while.
They keep to the faults that are promised for, so no loss is accepted in them, and a founder is put back to its time alone only while its peers can reach it.

**The seed that had broken `liveness`.** `reprise-chaos --seed 447010 --seconds 200 --rate 300 --fleet --operator --machines` had done so [twice](../bugs/checks/N86-last-wait-counted-early.md) on a starved machine.
It was run once more, in a release build, with priority over the machine's other work, while the load rose from 80 to 400. Nothing was broken in 111,184 calls and 24 episodes, and the longest wait for progress or rest was 7 s of the 30 allowed.
The same mode held without priority too, at a load of up to 410 (6447120). That fits starvation as the cause, but does not prove it: the code has changed since, and a seed does not fix the timing.

## Scripts

- **Receipts (RUN-2).** Keys and sessions were made on a lone founder, in a busy world and an idle one. It grew, nodes were wiped and rebooted throughout, all were off for 45 s, and every calendar jumped a day.
  After 590 s of serving, which was about 635 s by the clock, each still had its first outcome.
- **Snapshots (DUR-12).** One that did not read back trimmed no log, and none was taken of a state on which two copies differed.
- **A machine with no memory for a call (ORD-12).** That copy stopped, whether primary or replica, and the call committed on the others.
- **A spoilt row in a node's copy of the directory (ORD-16)** was found at the next change, and no one was shown it.
- **Invitations (LIVE-20).** A node that came back had its share of 100 players in 3 to 5 s. No call failed, no view went back, and no one who declined was closed.
- **The scripts that first showed the known bugs,** those that need at most 1 GB. Of 126, one could not set its scene, and the rest held. A few have been adapted to commands that now refuse.
- **Live views against SQLite,** an honest crowd of 500, guests who loop, rewinds on full nodes, the rotation of secrets, security, timers, imports, accepted losses, `verify`, corrupted rows, scrubs, zones and sessions' expiry.
- **The tools.** The README's commands, the demo, one benchmark, and the alerts in a real Prometheus. All 91 planted bugs were caught. `./x test` and the tutorial were no part of this check.

## What failed, and why

- **Among forty guests who loop, 5 honest calls in 8,988 were `overloaded`,** at a load of 226. None was throttled, and no honest connection was closed. One gateway limited calls for 0.7 s, about a second after the hostile guests arrived.
  To find the cause it was run once more, with priority, at a load of 111, and none of 9,096 was refused. It has failed at every load of 180 or more, so starvation is likely, but the guests' part in it is not known. LIVE-18 counts as broken anyway.
- **S7's script could not set its scene,** and so says nothing. Its guests' costly queries were throttled, and only one gateway of the three was driven to limit calls. It was not run again. It held at a8dd1edc and c79bc70c.
- **D17's script** gave a node a port that was in use, so its cluster never started. It held when it was run again.
- **The benchmark and the demo** did not start: `reprise-bench` looks for the game where it was compiled, and that checkout had been removed. The benchmark held once it was given the module.
  The demo also needs the game's page, so it failed again, and held once a copy of the program had been pointed at another checkout of the same commit.

## Checks that were loosened

The check before this one changed these of its own scripts after they had failed. Each has now been compared with the words of the promises.

- **A copy may name `recover --accept-loss` for 3 s** while its peers restart. No promise says that it never does, and no loss is accepted in those histories, so nothing broken can pass. This time it happened four times, for at most 0.8 s.
- **A live query may be called spoilt while it is being asked for, and a view may be refused after an upgrade has changed a rule.** Both are wider than their reason, which is a query that does not fit the player's share, and **could let a break of VIEW-16 pass.**
  The first takes any reason. The second takes a change to any table's rule, and does not ask that the query at fault be named, so the loss of a whole view would pass, as in N76.
  [UPGRADES.md](../../docs/guide/upgrades.md) ends a view for a query that "no longer makes sense", which is not the same as one that costs too much.
  So a stricter script was run as well, once (seed 4923000). It demands that a query is named only for the share, and that a current client's view is not refused for good unless one is named.
  It held in 107,103 views, and met ten such refusals, one of them of a view that was being loaded again. Neither script works out for itself whether a query fits, and an older client is never told which it was (Q9).
- **The script that overwrites rows in a node's memory now pauses the node meanwhile.** It demands what it did before. But one node that ended under the old script, with nothing in its log, was never explained.
- **An import that fills a table before the live views begin is repeated while it is refused** with 503, up to 50 times. That only sets the scene.

## Earlier checks

The history of this page has them in full. None showed lost data or a wrong answer.

- At 9fabed32 to 0ab17e53, 17 promises counted as broken, and 26 were left out. It found [N47](../bugs/fleet/N47-drain-to-one-voter.md), [N49](../bugs/replication/N49-large-inputs-on-a-slow-link.md) and [N53](../bugs/clients/N53-older-clients-first-call.md).
- At a143258f to 5034e42d, 15 counted as broken, and five were left out. It found [N74](../bugs/security/N74-headers-over-the-limit.md) and [N76](../bugs/clients/N76-a-view-is-refused-for-good-on-its-return.md).
- At a8dd1edc and c79bc70c, 15 counted as broken. It found [N86](../bugs/checks/N86-last-wait-counted-early.md), and did not find the bugs that were corrected between the two.
  At c79bc70c, in a debug build at a load of over 400, two records broke `liveness`. In 2108200 the script's TLS proxies fell silent. In 2108120, of `--fleet --operator --machines`, starvation was inferred and not shown.
