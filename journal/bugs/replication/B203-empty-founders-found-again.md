# B203. Empty founders founded a second directory without `cluster init`

This is also B206, and the simulator's seed 40083547.

**Found by** the outside test of seats and storage, and a sweep of fresh seeds.

**How it showed.** Three founders on empty disks, one of which had heard the founding's id, elected a primary. They answered 404 for live worlds, and acknowledged writes that were lost once they met the real cluster.

**Cause.** Only drawing an id needed the order. Any founder that had an id could stand for the founding seats, which any life may fill.

**Fix.** A copy of the directory may stand with an empty log only if it was there when the order was given. The id names the life that drew it. A founder that saw that very life without a founding logs the id as its copy's nonce, and so has the right after a restart too. No format has changed.

**What failed.** Giving the right to the first founder alone, by deriving the id from its disk's. If that disk was wiped before the first entry, the cluster never began: 8 seeds of 900. An image of it from before the order also had the right.

**Test.** `foundings::empty_founders_that_have_only_heard_of_the_founding_do_not_repeat_it`, and the scenario `empty_founders_have_heard_of_the_founding`.

**Cost.** If every founder that saw the order loses its disk before the first entry, all must be emptied and the order given again. Seed 930007906 met that: a power cut came a millisecond after the order, and the only witness was then wiped. The nodes say only that they know of no primary.
So did seeds 940006674, 940012113 and 940024783. `a_cluster_begins_although_the_only_founder_that_saw_the_order_is_wiped`, in the simulator's `scenarios/seats.rs`, shows it and is expected to fail. Its twin without the wipe passes.
Seeds 950005825 and 950006721 of 2f98b0dfc met it too.
