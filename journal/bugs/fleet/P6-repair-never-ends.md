# P6. A repair onto a stalled disk, or across a cut link, never ended

**How it showed.** A voter died, and the steward chose a node whose disk had stalled. With a grace of 3 s, the world was on two copies 90 s later, beside an idle node.
The simulator owed no repairs beside such a fault, and so never saw it.

**Cause.** The steward knew only whether a node was within reach, and whether its disk was full. Nothing asked whether an order was getting anywhere.

**Fix.** Whatever makes no headway is replaced.

- Pings say whether a disk is stalled or full, and the steward takes such a node to be away.
- Each census names the copies that do not serve and have come no further. One that stays so for a grace period, while its world serves, is replaced.
- A joiner that cannot reach the primary asks another voter to take over, which helps even if there is no other node to choose.
- An order must also arrive. A node whose directory is stuck is emptied, a primary whose directory stands still is taken over from, and a primary that lacks a voter
  and cannot reach the steward asks for another steward.

Only goals and primaries change, so no quorum rule does. A joiner that was given up keeps its copy until the move ends. So it is chosen again if it catches up after
all, and no more are tried once four are stuck.

**Test.** `repairs::a_repair_passes_over_a_stalled_disk`, and five scenarios in the simulator, from `stalled_joiner` to `primary_never_hears`. Storms now owe three seats beside any
lasting fault. Either end of one cut link may keep a seat.

**Cost.** A byte in each ping, and a list in each census, which is usually empty. A node that cannot write is listed as not up.
So if it still runs, `reprise node lost` is refused only by the nodes that have a link to it, as for a machine that is cut off from the rest.
