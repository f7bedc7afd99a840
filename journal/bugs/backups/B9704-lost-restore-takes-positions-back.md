# B9704. A name's position goes down when an accepted loss of the directory undoes restores

**Fixed.** **Found by** the outside check of recovery at 2f4e801e.

**How it shows.** While one node is away, a world is restored three times within seconds. The other two disks are lost, and `recover --accept-loss` brings the first life back. A caller's next position is 124 million below its last.
In random histories one lost restore was enough, if the world had been restored or made again within the minute before: both lives then went on from the very same position. That showed in 9 of 13 histories.

**The promise.** Each client sees positions only increase, and after an accepted loss the position leaps. It takes two faults.

**Cause, as read.** A restore opens 2²⁶ positions beyond its source, which the time takes 67 s to overtake. An era leaps only to the time, or 2²⁶ beyond the kept position (`begin_era`, in `crates/world/src/inputs/begin.rs`).
The name's floor was in the part of the directory that is lost. `recover` reads the given-up life's folder, so it could give the floor back.

**Fix.** `recover` replays the later lives that the cluster has archived under the name, and sends the furthest position with its order, as it does [the time](B9707-loss-takes-the-time-back.md). The era's first input carries it, and from revision 9 (`eras_pass_lost_successors`) the era leaps from there.
Counting the lost restores and leaping 2²⁶ for each would need no replay, but a restore from another world's state can open at any position.

**What is left.** It needs the archive, and has the other limits of B9707's fix. A name that only the lost part had, and that is created afresh within minutes, starts from the time alone.

**Tests.** `lost_futures::a_position_goes_on_from_beyond_the_restores_that_were_given_up` on real nodes, and `an_era_begins_beyond_a_successor_that_was_given_up` in the world's scenarios. The script no longer shows the bug.

**Cost.** A world whose successors were given up waits for their replay.
