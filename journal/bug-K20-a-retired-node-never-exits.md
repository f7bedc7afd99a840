# K20. A retired node might never exit

**How it showed.** Node d was retired while it was off, and then so were all the nodes that it knew. When it was started it ran for ever.

**Cause.** No one called a retired node, and the directory forgot its address.

**Fix.** The directory keeps the address until another node joins with it, and its voters call the retired nodes in turn. One that answers follows the directory, finds that it is retired, and exits.
A node that dials now hangs up before it proves itself if another node answers, so a call to an address that has changed hands disturbs no link.

No one can call a node whose address the directory never kept: one that an older binary retired, or that was listed only in what an accepted loss gave up. That one still has to find a voter by itself,
and if it knows none, neither side has an address for the other. `promises/forgotten_node_never_exits.py` in the known bugs shows that.

**Test.** `identities::a_retired_node_that_knows_no_one_who_is_left_is_called_and_exits`. The simulator excuses only a node that an accepted loss has left without an address.

**Cost.** A new table and rule in the directory, with a row for each retired node. Each of its voters dials at most two retired addresses at a time, for ever.
