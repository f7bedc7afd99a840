# B2601. A lost node's replacement was ready while the worlds that were made meanwhile had two seats

**Found by** the outside test of the core at fa74359a. 495c5681 has it too.

**How it showed.** Wipe c, declare it lost, make 60 matches, and start c empty. Two seconds after all three nodes were ready, 25 worlds still had two seats. Stopping a, as a rolling restart would, stopped them.

**Cause.** A new world's goal leaves a lost node out, and the planner adds it later, a few worlds at a time. Readiness looked only at the worlds that already named the node.

**Fix.** A node is not ready while a world is short of a seat for which it is the best candidate, and has room. Counting every node that could take the seat would let one stopped world make a whole fleet unready.

**Test.** `losses::a_replacement_is_not_ready_until_the_worlds_that_were_made_without_it_have_three_seats`.

**Cost.** Such a node is ready later, and so is the second or third node of a cluster that began with one. A probe reads every placement.
