# B1102. No loss could be accepted if an emptied founder had a new address

**Found by** a sweep of fresh seeds, and then shown on real nodes.

**How it showed.** a and b came back empty, a with `--peer`. d had the directory's best log, and kept advising `node lost a`, which was refused.

**Cause.** a knew only the founders, and d only a's old address.

**Fix.** An empty node at a new address asks for addresses, and calls all that it is told of. While the directory has no primary, a voter that asks is told every node's.

**Test.** `accepted_losses::a_loss_is_accepted_though_an_emptied_founder_has_a_new_address`.

**Cost.** None in a cluster that serves.
