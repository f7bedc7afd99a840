# An outside check of seats and messages at ba7f61de

It covers the fixes since 495c5681 to folders, founding, seats, notes, messages, deletions and matches. The nodes were release builds, on one busy machine, with disks mostly in memory.
No new find loses data or answers wrongly. There are six, and the fixes brought in three. Their scripts are in `tests/known-bugs/core-2`.

## What ran and held

- **A rolling upgrade from 495c5681** (`mixed_versions.py`), with 200 s each at one, two and three new nodes. It had 74 kills, stops, reboots, pauses, cuts and failovers.
  Each of 64,589 confirmed messages ran once and in order, or was rightly refused. So did 1,161 from worlds that then expired or were deleted. No read was stale. The load was light, at about 200 requests a second.
  A first try stopped at B2106. `reprise verify` passed on the folders of a shorter run.
- **About 1,200 matches** that were asked for again just as they expired. No message from them was lost. A few first calls got a 503 as "lagging", as on 495c5681.
- **Sleeping worlds** on one, three and five nodes: deletions, messages, refusals and expiry, also after a restart and beside a dead node.
- **25 stops of two nodes within 0.1 s** of each other, beside a dead third. A world that was made beside a stopped node served with it later.
- A paused voter of three kept its seat for 603 s.
- The first scripts of B201 (for a kill), B202, B203, B205, B206, B302 to B304, B311, B402 to B404 and B411 no longer show their bugs.

**B412 still shows.** **So does B204,** with `REPRISE_DROP_STOPPED_AFTER_MS=0`. Without that its script cannot set its scene, since a killed node keeps its seat.

## Finds

| | What happens | On 495c5681 |
|---|---|---|
| B2101 | Beside a dead process, b stops cleanly and its next start fails. The heir's claim was only in memory, so b and c never serve | No |
| B2102 | At revision 6, b and c are stopped and started beside a dead process, and never serve. The seat is now kept, but the note is not yet logged | No |
| B2103 | A node that restarts forgets that a peer was stopped on purpose, so B202 is back | Yes |
| B2104 | An empty match never expires if its timer reports to a hub that answers. This is the price of B303's fix | No |
| B2105 | Peers' dials fill a paused voter's accept queue, so it loses its seat early. That took 53 s with a queue of 128, and 342 s with 4,096 and ten peers | After 3 s (B201) |
| B2106 | While three matches expire each second, `/v1/ready` is always 503 on every node | Yes |

## Second reading: changed tests and checks

| Change | As strict? |
|---|---|
| `archive_loans`, `conformance/storm`, `two_voters_move_unawares` | Stricter: default settings, and no wait |
| `caravans`, `trade`, `check_ending`, `check_arrival`, `watch_match`, the scrub in `upkeep` and the log's tests | Stricter. A deleted world's crates now count |
| The ledger's `Kept`, `scenarios/matches`, `foundings`, the fuzzer's rig | The same |
| `switch_off` or `SilentPort::fill` in `reboots` (4), `divergence`, `rewinds`; `unplug` in the fault test | The same assertions, on a narrower fault. "Kill a process, wait, cut another's power" passed before and now hangs. That is the recorded cost, but no expected-to-fail test shows it |
| `only_the_primary_can_lend`, `stalled_lender` | **No.** The tuning is now the default, but a crash replaces the cut. A live copy that must replace its running state by a snapshot, with one lender, is no longer in these two. Keep the cut too, with the old tuning |
| The fault test with proxies sets `DROP_STOPPED_AFTER_MS=0` | As before, but that mode never runs the new rule |
| `a_rewind_refuses_another_clusters_folder` gains `--force` (71b24feb) | **No,** though its subject is intact. It showed that a plain delete of a poisoned world works. The refusal follows from B404's fix, so assert it first. The manual and changelog do not mention it |
| `unkeyed_calls_meet_failovers`: up to 400 rounds for 20 | The same checks, on at least as many rounds. Its aim is easier to reach, and the change is not explained in the four bugs' pages |

KNOWN-ISSUES.md at ba7f61de has neither B201's open half (a cut), nor the new waits. LIVE-23 and LIVE-24 now promise less (ten minutes; only beside a *failed* voter), and LIVE-1 promises more than holds.

## Second reading: `absent-voters.md`

**It stands for three nodes alone.** c cannot tell b's power cut from this run: c is cut off, a returns and commits with b (who cannot tell that from B201), and b is rolled back. That takes one bad disk and cuts. A refused knock does not help, since a may have run between two knocks. It claims too much in three places.

1. **A witness heals both.** Give up a's seat as now. Let "b seats a without c" and "c trusts a rebooted b" each first win one compare-and-set for that configuration, outside the three: a directory that still has a quorum, or the archive. Only one can win, and b's unbroken life has every write. The cost is that a reboot then needs the witness. This is argued, not modelled. So say "no rule among three nodes alone".
2. **"The choice is only when" also omits who.** The conflict is between "b may go on with a" and "b is trusted after a reboot". Letting c go on with a, while only b may reboot, has no conflict, and heals half of each case.
3. **"A process that a supervisor can start"** is not so when the node exits because its disk has failed: the machine answers for ten minutes. And the row "b reboots cleanly: Serves" needs b's first start to succeed (B2101).

## Leads not tried

- At revision 6, a forced deletion of a world that has an outbox now abandons it, so its archive may lack its last writes.
- A joined node still writes `node.json` by path, so that may land on a volume that is mounted late.
- Volumes that are late on one node after another leave three old disks, and each node's log advises a restart.
- A firewall that rejects connections looks like a machine that is up.
- A paused match whose last player has left may never expire. Nor may any match, on a node that stalls for half a second more often than they expire.
- Real power cuts, confined readers, and players' connections across the upgrade.

The scripts of bugs that have been fixed since are in commit 659b060b.
