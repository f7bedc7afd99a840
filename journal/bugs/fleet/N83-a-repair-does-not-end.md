# N83. A node whose empty disk stalled never said so, and held up a repair for ever

**How it showed.** Seed 8007724 broke `upkeep`. Node 3 was gone for good, and the disk of node 4, which was new, stalled for good. The steward chose node 4 for the directory's third seat, and never gave it up.

**Cause.** A node judges its disk against those of the voters of a world, or else of the directory. But a copy learns who votes only from entries that it has flushed, and this one had flushed none.
With no one to compare with, it never found that it had stalled. It had run what it had been sent, so it reported no hitch either. A node that knew only of voters which had since gone would have done the same.

**Fix.** If it knows no voter within reach, a node compares its disk with those of the peers whose pings say that they vote in the directory (`review_disk`).
The steward is such a peer, so a node that the steward takes to be within reach has a yardstick.
A confined reader's word that it votes is not heeded, and no peer's word counts against a disk that is not itself slow.

**Test.** The scenario `stalled_before_it_knows_the_voters`. The seed runs as before up to the stall, and then gives the seat to node 5. It has not been shown on real nodes.

**Cost.** None. No message changes.
