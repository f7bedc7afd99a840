# B9704. A name's position goes down when an accepted loss of the directory undoes restores

**Open.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** While one node is away, a world is restored three times within seconds. The other two disks are lost, and `recover --accept-loss` brings the first life back. A caller's next position is 124 million below its last.
In random histories one lost restore was enough, if the world had been restored or made again within the minute before: both lives then went on from the very same position. That showed in 9 of 13 histories.

**The promise.** Each client sees positions only increase, and after an accepted loss the position leaps. It takes two faults.

**Cause, as read.** A restore opens 2²⁶ positions beyond its source, which the time takes 67 s to overtake. An era leaps only to the time, or 2²⁶ beyond the kept position (`begin_era`, in `crates/world/src/inputs/begin.rs`).
The name's floor was in the part of the directory that is lost. `recover` reads the given-up life's folder, so it could give the floor back.

**Test.** `operator-6/b9704_lost_restore_takes_positions_back.py` in `tests/known-bugs`.
