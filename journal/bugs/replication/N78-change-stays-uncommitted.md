# N78. A change of seats stayed counted as uncommitted

**How it showed.** In seed 7000706 a publish was never logged, though its primary had nothing else to do.

**Cause.** The `raft` crate counts an entry's bytes when it is proposed, and takes them off when it is committed. We store a change of seats without the crate's own form of it,
so nothing was taken off. Each change took some tens of bytes of room for the rest of the epoch, and the rule that one entry of any size may be logged no longer applied.
The seed's room was very small. With the 32 MiB that ships, the largest module still fitted.

**Fix.** A change of seats is not counted at all.

**Test.** `a_change_of_seats_takes_no_room_once_it_is_committed`, in `replication/tests/scenarios/logs.rs`, and the seed. The test after it has entries waiting, and restarts the primary. Both fail without the fix.

**Cost.** None.
