# R10. A node that had lost its disk was given the id of a retired namesake

**How it showed.** Node d was retired and joined again, as 5, while c was off. After a power cut d had a new disk and asked c, which said 4. Every machine was up, and the world waited for d.

**Cause.** While the directory is down any listing must do, and the node kept what an old one said for ever.

**Fix.** Such an answer says how old its listing is, and the id is provisional. The node runs under it, and asks the listed nodes once a second until the directory confirms it.
If a newer listing has another id for its name and URL, it notes that, starts its process again, and renames the wrong id's log to `retired-ID-log-*`. Running under a retired id
meanwhile is what a retired node with a new disk does anyway.

**Test.** `identities::a_node_that_is_told_a_retired_namesakes_id_finds_its_own`.

**Cost.** `node.json` has three more fields, which an older file may lack. A node can start itself again, with the same process id.
