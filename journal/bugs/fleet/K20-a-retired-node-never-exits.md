# K20. A retired node might never exit

**How it showed.** Node d was retired while it was off, and then so were all the nodes that it knew. When it was started it ran for ever.

**Cause.** No one called a retired node, and the directory forgot its address.

**Fix.** The directory keeps the address until another node joins with it, and its voters call the retired nodes in turn. One that answers follows the directory, finds that it is retired, and exits.
A node that dials now hangs up before it proves itself if another node answers, so a call to an address that has changed hands disturbs no link.

No one can call a node whose address the directory never kept: one that an older binary retired, or that was listed only in what an accepted loss gave up. So a node that has joined
also asks at its `--join` URL, five seconds after it starts and until it is answered. If it is not listed there, it notes the directory's voters, starts again and calls them. The directory's log then tells it to exit.

**What cannot be fixed.** If `--join` too names only nodes that are gone, neither side has an address for the other, so no message can pass. Nor may the node give up after a while: it sees just what a
voter sees whose whole cluster is switched off, and that one must be there when the others return. `operator-1/forgotten_node_never_exits.py` in the known bugs shows this case.

A second reader noted that `node.json` also has the URLs of the nodes that were listed when it joined. In this case those are gone too. Asking there would also send the owner's token to addresses that may have changed hands.

**Test.** `identities::a_retired_node_that_knows_no_one_who_is_left_is_called_and_exits` and `a_forgotten_node_finds_the_cluster_by_the_url_that_it_joins_and_exits`. The simulator excuses only a node that an accepted loss has left without an address.

**Cost.** A new table and rule in the directory, with a row for each retired node. Each of its voters dials at most two retired addresses at a time, for ever. A node that has joined makes one more request after each start.
