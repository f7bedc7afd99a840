# A client was slow to find a world whose only known node had died

**Found by** seeds 950002076 and 950003789 of 94ea0e5d. **Partly open.**

**How it showed.** A world grew from one node to three while a player was away, and the first then died. The player was still outside 20 s after the storm, although it had been given every node's URL.

**Cause.** It should ask a *stranger*, a node that is not known to serve its world, every five seconds. Three things put that off.

| What happened | Now |
|---|---|
| The turn was settled only when a try failed, and a silent node fails late. So strangers were 14 s apart | If only one node is known, it is settled as that one is dialled |
| A stranger with nothing listening used up a turn | The next is tried at once, twice in a row at most |
| A stranger that refused the old session as ended, and so serves the world, stayed a stranger | It counts as serving |

**Test.** Three in the client's `failover.rs`, one for each row, which are replayed in TypeScript and C#.

**Not done.** A node that refuses a client could name the world's nodes as well. But a client replaces its list with what it is told, and a node that is cut off has an old one.

**Since then** the [search was rebuilt](../../decisions/silent-nodes.md), which keeps the three results without the first row's special case. Silent strangers are now dialled side by side.
A spare socket whose node has refused and then lost its power is given up after ten seconds. That was the suspect in seed 951003018, and `a_spare_whose_node_has_refused_and_then_lost_its_power_is_given_up` was seen to fail without it.

**Still so.** A client that has never been welcomed, and has been refused for over twelve seconds, goes round its URLs at two to four seconds each. In seed 950003713 a world needed two accepted losses, and served again 11.5 s after the storm. Four of the player's seven URLs were of nodes that never reached the directory, and it spent the rest of the 20 s on those.
That back-off is what keeps a crowd from nodes that refuse, so it stays. A game's `connect` gives up after ten seconds, before it is reached, unless the player has been told to wait.
