# B8604. `reprise node zones` allowed a restart that stopped worlds, if a dead node's address had a new owner

**Found by** the outside test of the fleet at 2f4e801e.

**How it showed.** c2 died, and c3 joined on its addresses. `node zones a` succeeded, and while that zone was down 12 of 24 worlds took no write.

**Cause.** Any 200 from a node's URL counted as that node's readiness.

**Fix.** The answer must be in the node's own name, and the directory must list the node as up. [B8905](B8905-zones-blames-every-world.md) has the command's other faults.

**Test.** `zones::a_dead_node_is_not_ready_because_another_answers_at_its_address`.

**Cost.** None.
