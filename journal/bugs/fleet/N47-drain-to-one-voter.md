# N47. A cluster that was still growing could be drained to one voter

**How it showed.** Node a founded a cluster alone. Node b joined, and `node drain a` was accepted at once. Node c joined, and so was `node drain c`. With three healthy nodes, a world had one voter (FLT-6).

**Cause.** The rule compared the nodes that would be left with the seats that worlds have now. That is one until the steward has grown them ([N22](../replication/N22-one-founder-never-grows.md)).

**Fix.** From revision 5 it compares them with three. Earlier logs keep their outcomes. FLEET.md had been reworded to fit the old rule, and says "fewer than three" again.

**Test.** `seats::no_drain_leaves_fewer_than_three_nodes_while_it_grows`, and `placement::from_revision_5_no_drain_leaves_a_growing_fleet_fewer_than_three_nodes` in the world crate.

**Cost.** To move a cluster of one or two to other machines, three others must join.

**Checked by a second reader.** The test of a late order to grow now runs at revision 4. It is as strict: its steps and assertion are the same, and revision 5 refuses the drain that it needs.
