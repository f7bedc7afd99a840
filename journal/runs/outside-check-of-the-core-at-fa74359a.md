# An outside check of the core at fa74359a

The release binary ran as separate processes, after the fixes since ba7f61de. No confirmed write was lost, and no answer was wrong. One bug of readiness was found.

## What ran, and held

| Run | Result |
|---|---|
| Three nodes, with 47 faults: kills, pauses, cuts, reboots, wiped, old and damaged disks, and `node lost` | 100,637 recorded calls, with their reads and views, agreed with a model |
| Four nodes, with 98 overlapping steps of faults and repairs | So did 46,591 |
| Two rolling upgrades from 495c5681, with messages, matches, deletions and faults. In each, the old node was wiped twice beside two new ones, and a new node went back three times before the revision rose | All 36,368 payments were settled once and in order, and each folder passed `verify` |
| 16 receivers were deleted under steady messages, half by force, and most beside a fault | All 1,522 outcomes agreed with the receivers' archives. None was `Unknown` |
| Idle, restarted and restored receivers were deleted, on one node and on three | Each went at once |
| `node lost` and `node readmit`, after a kill, a reboot and a pause | Nothing was lost. `node lost` refused a node that was only cut off |
| Two rotations under HTTP calls, with an idle world and a restore from before both | All 485 calls had the right secret, one key each, and an outcome |

The upgrades used `--snapshot-log-bytes 2048`, so the directory was saved every few seconds. A node that went back logged that it loaded that snapshot.
That the wiped node fetched one follows from the short log: no line says so.

The first two recorded runs failed their last checks because the recording client kept resuming ended sessions. Such a resume now gets `forbidden`, as the protocol says.
Both passed with the same seeds once the client heeded that. Other clients that speak the protocol themselves will meet this change.

## The find

**B2601. A lost node's replacement is ready while the worlds that were made meanwhile have two seats.** 495c5681 has it too.

Declare c lost, make 60 matches, and start c empty. Two seconds after every node is ready, stop a. Then 21 to 25 worlds stop, in both of two runs, though the manual says that `/v1/ready` is the sign to go on.
If the stop waits two more seconds for the third seats, all serve.
By reading, a new world's goal leaves a lost node out, and `check_ready` counts only the worlds that name its node.

## The second reading

These verdicts come from reading alone.

| Change | As strict? |
|---|---|
| `finish_step` shows an heir first | In effect. It no longer sees the order within one step, but the keeper had spent the note before that step, and no effect leaves until its end |
| The ledger lets an heir be confirmed again | Yes. A second life still fails |
| The rewind test in `poison.rs` | Yes. It adds a refusal, and the same final check. Its old subject is in `a_rewind_that_is_cut_short_at_each_step_finishes_and_leaves_no_other_world` |

LIVE-1 now says "unless it leaves a note", and LIVE-24 "that it saw fail". Both promise less, so the waits that they excuse are still open.

The old limits were not refuted for WEAK-1, WEAK-2, WEAK-4, WEAK-5 and KN-6. R17, R19 and N46 were not read. These rows do not show that no fix is possible:

| Row | Why |
|---|---|
| KN-7 | It names a fix, which was not tried |
| KN-21 | It was not tried. B1806 has since shown a close relative on real nodes |
| WEAK-3 | It says what B312's rule does, and not why a side with a seated life could not wait for the third node too |
| WEAK-6, KN-18 | A flip after the last check cannot be caught. But the limit is a wrong row that is served for minutes, and that time can be shortened |
| WEAK-7 | A last voter could replay its own snapshot and log, or the archive's, and compare. That would catch a flip since the snapshot |
| WEAK-12, KN-43 | The argument covers three nodes alone. A witness outside them is not ruled out |

## Untried

- Accounts through resumes, restores and matches, and forks with waiting messages, were only read.
- A call whose secret cannot be opened waits without end, whatever `retry_for` says. It should then also block a plain deletion.
- Nine hosts that hang seem enough to take all 128 of a world's calls.
- A node that is readmitted after another machine has taken its name.
- Deleting a paused receiver whose last message no second copy has attested.
- Readiness when the sleeping worlds do not fit in memory, and B2601 with large worlds.
