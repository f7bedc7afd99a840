# B1115. The simulator's operator wiped the first founder, whoever was refused

**Found by** a second reader, and seed 940004969 of b27bd50b.

**How it showed.** The reader saw that any node's refusal of any peer as being of another founding wiped a harmed first founder, so a false refusal would be healed unseen.
In the seed, node 2 was writing the founding to a full disk when node 1 lost its log. The order was given again, and nodes 1 and 3 took a second founding. The operator then wiped node 1 ten times.

**Cause.** The check was wrong. The nodes said which folder they refused and what to do, no entry had been logged, and it took faults of two disks.

**Fix.** The operator acts only on a refusal between the first founder and a node whose founding really differs, by what each process found in its log. It wipes that node if it has never had an entry and the other two agree, and otherwise the first founder. The first founder must still have been harmed.

**Test.** The scenario `slow_disk_holds_a_void_founding`, which fails in every seed if the first founder is wiped. No test makes a false refusal.
