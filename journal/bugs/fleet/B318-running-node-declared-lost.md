# B318. `node lost` barred a node that was running

**Found by** the outside test of the fleet.

**How it showed.** With the directory down, the command was sent to a node that had no link to e. It succeeded, and e exited.

**Cause.** The first node's word spread to all, and the others' refusals were taken for silence.

**Fix.** The command asks every node, and the named one too, before it tells any. It refuses if that node answers or any is in touch with it.

**Test.** `losses::a_running_node_is_not_declared_lost_by_way_of_one_that_has_no_link_to_it`.

**Cost.** The command takes a second longer for a silent machine.
