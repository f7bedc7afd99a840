# Seeds from 930,000,000

The goal was 100,000 fresh seeds. **Only 20,000 were run, and 11 failed.** They had the lowest priority on a machine whose load was mostly over 200. None ran on the last commit.

| Commit | Seeds | Failed |
|---|---|---|
| 38b04800 | 930,000,000..930,010,000 | 6 |
| 81f82f04 | 930,010,000..930,012,000 | 1 |
| 67121919 | 930,012,000..930,018,000 | 3 |
| b8bfb28a | 930,018,000..930,020,000 | 1 |

| Seeds | At fault | Now |
|---|---|---|
| 930000958 | The product: a founder led alone with its peers in reach | [B1106](../bugs/replication/B1106-founder-does-not-wait-to-be-called.md), fixed |
| 930011156, 930013122 | The product: a gateway panicked | [B1110](../bugs/queries/B1110-late-sync-panics-a-gateway.md), fixed |
| 930001151, 930005294, 930006009 | The check on caps. The last two are matched by their message and their lasting fault | [B1107](../bugs/checks/B1107-cap-of-a-disk-that-still-logs.md), fixed |
| 930007906 | The product: a cluster whose only witness of the founding was wiped never begins | **Open.** It is the stated cost of B203's fix |
| 930008116 | The product: a message to a match that expired got `Unknown` | **Open**, [B1111](../bugs/messages/B1111-expired-match-leaves-no-receipts.md) |
| 930014081, 930017481 | Probably the product: messages to no world are never refused | **Open**, [B1112](../bugs/messages/B1112-hung-directory-holds-messages.md) |
| 930019672 | The product: a drain never ends beside a voter that has rebooted onto a stalled disk | **Open**, [B1114](../bugs/fleet/B1114-drain-waits-for-a-stalled-disk.md) |

Seed 104 also failed once the modules had been built again, by [a wrong check](../bugs/checks/B1108-snapshot-that-is-set-aside.md).

## The other hunts

| Hunt | Commit | Result |
|---|---|---|
| Planted bugs | 67121919 | All 118 were caught |
| The model | Before 81f82f04 | Every model holds, and every broken variant fails |
| The slow test | 67121919 | It passed |

Each was run from its built program, and not through `./x nightly`.

## Verdicts on older reports

| Id | Verdict |
|---|---|
| KN-3 | The client's slip is [fixed](../bugs/clients/B1109-lost-view-behind-a-verdict.md), and so is [the likely cause](../bugs/fleet/STALL-1-dispute-as-a-seat-goes.md) of seed 40056769. What is left is KN-45 |
| KN-45 | **The check's fault, and not mended.** A seed may draw steps of 500 bytes and jobs of up to 50 ms, which is tens of kilobytes a second, and no snapshot of 2 MB is then written in 20 s. No user can set such steps. A fair bound would grow with the snapshot, and was not built, since none of these 20,000 seeds met the case to prove it on |
| KN-57 | **No bent test.** Each of the two scenarios has a twin on default settings. They keep a seat only to reach a state behind the open part of [B201](../bugs/replication/B201-returned-voter-has-no-seat.md), which has its own failing test. They spare the lender since one voter is already dead, and two copies that differ are owed no progress. Storms do corrupt lenders |
| T3 | **Still true: a gap in the storms, and no known bug.** A directory that loses entries has a scenario. A lasting fault beside a hole is two faults. The upgrade of a capped game is not simulated |
