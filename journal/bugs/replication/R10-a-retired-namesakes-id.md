# R10. A node that had lost its disk was given the id of a retired namesake

**How it showed.** Node d was retired and joined again, as 5, while c was off. After a power cut d had a new disk and asked c, which said 4. Every machine was up, and the world waited for d.

**Cause.** While the directory is down any listing must do, and the node kept what an old one said for ever.

**Fix.** Such an answer says how old its listing is, and the id is provisional. The node runs under it, and asks the listed nodes once a second until the directory confirms it.
If a newer listing has a higher id for its name and addresses, and no other machine answers under that, it notes that, starts its process again, and renames the wrong id's log to `retired-ID-log-*`. Running under a retired id
meanwhile is what a retired node with a new disk does anyway. A process that has been asked to stop does not start again.

**Test.** `identities::a_node_that_is_told_a_retired_namesakes_id_finds_its_own`, `a_node_does_not_take_the_id_of_a_successor_that_is_running`, `a_node_does_not_give_up_its_id_for_a_lower_one` and `a_node_that_finds_its_id_while_it_hands_over_still_stops`.

**Cost.** `node.json` has three more fields, which an older file may lack. A node can start itself again, with the same process id.
