# B1120. A new cluster never begins if its directory loses a seat and a disk before it lists its founders

**Open.** **Found by** seed 940015555 of b27bd50b.

**How it showed.** Within half a second of the founding, the directory gave up one founder's seat, and another founder's disk was wiped. The third rebooted. All three then ran and reached each other, and knew of no primary for good. No world had been made.

**Cause.** When one of two seats is harmed and the other has rebooted, a copy must hear from the third intended voter before it stands ([B312](B312-image-with-two-seats.md)). It asks the directory who that is (`intended_voters`), and this directory had not yet listed itself.

**Why it is left.** The founders could stand in for the missing row. But the row is also missing while a node loads its directory, and a wrong answer there would undo the guard against a loss. Telling the two apart was not tried this late. The way out is that of [B203](B203-empty-founders-found-again.md): empty every founder, and give the order again.

**Test.** `so_it_does_before_it_has_listed_its_founders` in the simulator's `scenarios/seats.rs`, which is expected to fail. Its twin, in which the founders have been listed, passes.
