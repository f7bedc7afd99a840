# SPREAD-1. Primaries were never evened out while every node was short of processor time

**Found by** CI. `fleet::worlds_are_spread_over_nodes_and_zones_and_so_are_their_primaries` waited for 120 s in vain, at a load of up to 340.

**How it showed.** Six nodes were pinned to one core beside some busy loops, and one was given six of twelve worlds to lead. With 4 or 12 loops it had two after 33 s. With 24 or 45 it still had all six after 125 s.

**Cause.** A node that stutters is given no leads until two minutes after it last did. For giving leads *up*, a stutter that every peer shares is no reason. For taking them, that rule was missing, so no node could take any.
We first suspected that the directory kept changing its primary, which makes every world young again. It had one primary throughout.

**Fix.** A stutter keeps leads from a node only if some peer was steady at the time.

**Test.** `only_a_stutter_that_its_peers_do_not_share_keeps_leads_from_a_node`, in `crates/node/src/host/stutter.rs`. The test that failed is unchanged.

**Cost.** A fleet that is overloaded everywhere now makes the hand-overs that even it out.
