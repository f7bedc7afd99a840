# K26. A world that was created on two lost machines never started, although its creation was acknowledged

**How it showed.** Two machines of five died, and a world that was created just afterwards was placed on both. `PUT /v1/worlds/W` answered 200.

**Cause.** A creation was acknowledged when the directory had its row, and the directory learns of a loss two seconds late.

**Fix.** It is acknowledged once a voter says that the world has committed an entry, and has seated any founder whose disk had been replaced. Otherwise the answer is
`unknown`, names the voters, and says to declare them lost, delete the world with `--force` and create it again.

The cluster does not do that by itself. Two voters that are silent may only be cut off, and may have started the world and acknowledged a publish. Only an operator
can say that they are gone.

A listed size was at first taken to show that a world had started, but a creator may announce one, as a restore does.

**Test.** `repairs::a_creation_is_acknowledged_only_if_its_world_has_started` and `a_size_that_was_only_announced_does_not_show_that_a_world_has_started`. The simulator checks every acknowledged creation of its operator's, so the worlds that it excuses
for never having started are now only those that no one was promised.

**Cost.** A creation takes an election and a commit longer, and two new messages between nodes. Creating a quiet world that exists already needs one of its voters to answer.
