# K29. A voter that had stopped, or whose disk had, was never replaced

**How it showed.** A voter's disk stalled for good. A minute later, with a grace of 3 s, it still had the world's third seat, so one more fault would have stopped the world.

**Cause.** Only a node that was out of reach was ever repaired.

**Fix.** The rule of [P6](P6-repair-never-ends.md) holds for voters too. When two are to leave, the one that is of no use goes first. Four things keep it from causing churn.

- A copy is blamed only for time in which its world has served. A poison input stops the primary too, so nothing moves, and a rewind finds every copy.
  After a fixed binary the others have a whole grace period again.
- Each piece, shard and entry is headway, and one step may take a second longer for each 10 MB of the world: over half an hour for 20 GB.
  Only going round in circles is not: three skips to a snapshot without ever serving.
- A new copy that waits for a peer to offer a snapshot is not blamed, since another would wait too.
- For twenty grace periods, no world is moved for balance to a node where it was stuck. The steward keeps that in memory, so a new one may try once more.

A wiped node whose directory had hung also asked for a new steward every two seconds, though it could reach the one that there was. It now asks only if it cannot.

**Test.** `repairs::a_voter_whose_disk_has_stalled_is_replaced`, and the scenarios `stalled_voter`, `full_voter`, `hung_voter`, `hung_voter_in_a_busy_world` and `wiped_voter_never_hears`. Against churn there are `poison_moves_nothing`,
and the tests in `steward/headway.rs` and `placement.rs`.

**Cost.** A disk that is full for longer than the grace period now has its worlds copied to other nodes, which need the room. An executor that hangs in a large world keeps
its seat for as long as a step may take.
