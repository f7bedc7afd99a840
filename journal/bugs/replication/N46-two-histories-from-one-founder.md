# N46. A founder that is put back to when it was alone can begin a second history

**How it showed.** In an attack on the fix for [N22](N22-one-founder-never-grows.md). Node a founded a world, which grew to a, b and c. Then a was put back from an image of when it was alone,
out of the reach of b and c, and seated d. When all four could talk, a and d had one primary and b and c another, and neither side said that anything was wrong.

**Cause.** A lone voter is told to start again only while it says that it is alone. Once it has seated another node it no longer does, and both histories are of one founding and one era.

**Fix.** Every configuration names its growth: the change that first gave the world two seats. A copy takes nothing from one whose growth is another of the same era. The two histories also give
the same ids to other nodes and worlds, so pings carry the directory's growth, and it is the whole node that stops. It passes the word on, erases nothing, and says
[what to do](../../../docs/operate/recovery.md#two-histories). A confined reader's word for any of this is not taken, and if the directories agree only the one world stops ([N55](N55-reader-forges-two-histories.md)). No quorum rule has changed.

**What is left has no fix.** Take the run in which a never grew, and only rebooted. Its disk is that image, and no node calls it. It must serve there, or no cluster of one survives a reboot, and it must be able to grow.
Until b or c reaches it, it has the same state and the same messages in both runs, so it confirms writes in both. Growing cannot change an image that was taken before. No rule can merge the two histories afterwards, since each may have spent the same gold.
`known_bugs::a_founder_that_is_put_back_does_not_go_on_alone` is expected to fail.

**Test.** `rivals` on real nodes, which follows the advice for either choice. `growth::a_founder_that_is_put_back_and_seats_another_node_stops_once_it_meets_the_voters` in the replication crate, where `no_wipe_or_accepted_loss_stops_a_world_that_has_one_history` looks for false stops.
The model has `two-histories`, which fails with `growth-ignored`.

**Cost.** The whole cluster is down until an operator has chosen, and again if a forgotten node of the other history comes back. The stop is not on disk: nodes that are started again go on until they meet again.
In a world that has grown, each configuration and each message about the log has about 11 more bytes. Any other configuration is written as before, and any other message has one more byte.

A second reader, who judged from this page alone, could not refute its argument.
