# KN-46. One dead node holds the revision back

**Open. No fix exists** that keeps UPG-8. It was found in the design of [the agreed revision](../../decisions/agreed-revision.md).

**How it shows.** A node dies during an upgrade, and the others are upgraded. No world goes on to the new revision, and a publish that needs it is refused, until the node is back, retired or declared lost.

**Why it cannot be fixed.** UPG-8 promises that a revision rises only once every node can run it, and that until then any node can go back. An operator holds the rise back by `max_revision` on one node, for as long as they like.
The others cannot tell a node that is gone from that node on a long outage. Any rule that gives up on a silent node after some time therefore makes a rise, which cannot be undone, against the operator's word.
Remembering the node's last pledge does not help: a node that died before it was upgraded pledged the old revision too, and one that pledged the new may have been given the old binary back since. A second reader could not refute this.

Only the operator knows which it is, and `reprise node retire` or `node lost` says so. `reprise node list` and the alert `UpgradeUnfinished` lead to the node.

**Test.** `tests/known-bugs/operator-1/dead_node_holds_revision.py` is expected to fail.
