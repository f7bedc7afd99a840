# KN-67. The simulator's operator rescued any world that had too few seats

**Found by** a reading of its checks, after an outside test had found B201, which it had passed.

**Cause.** A world owed progress only if enough of its seats had their lives. Nothing asked whether it had been right to lose them.

**Fix.** `faults/waits.rs` checks each step on the way to a wait.

- A life ends only after a power cut, harm to the disk, or a note. It may also if it had yet to sync anything, or if the machine keeps no mark.
- A seat is given up only after a knock has gone unanswered, or after ten minutes.
- Two seated voters must give up the seat of a third whose machine is off.
- The operator declares a machine lost only if it holds one of two seats (what is left of B201), if another seat's life has ended (WEAK-12 and R17), or if a second machine is gone. Any other wait fails the seed.

The other debts that were waived:

| It let pass | It now requires |
|---|---|
| A world that might have been stranded when the directory went down for good | Service, if the sound nodes that know of it are enough |
| No repair with fewer than three sound nodes | That a world which lacks a voter has taken each that there is |
| No third seat after an accepted loss | Three, by the directory's word |
| A gap in the archive, if one voter could not help and the others had any hole | That each of those holes took the first missing entry |

A world that was founded on machines that were gone still owes nothing. It never had two voters, and its creation is checked not to have been acknowledged.

**A rule that the check lacked.** Two seats prove nothing if one is harmed and the other has rebooted, so they wait for the third node that the directory wants. The simulator did not know that, and seeds 920000433 and 920000951 failed.
In each, one machine was lost for good, a second was wiped, and then every node lost power. The nodes said which one to declare lost, and the operator now does.

**A wrong guess.** The first check on lives failed 18 of 1,800 seeds. A life that has synced nothing, as on a full disk, leaves no mark, and has no seat to lose. The second failed one of 1,500, in which a node left a note and then died as it started.

**Test.** The planted bug `drop-a-stopped-voter` is B201 as it was found, and is caught.
