# KN-21. A node that could not reach its primary was thought to leave its players present

**Found by** reading, in [the design of presence](../../decisions/presence.md). It is no bug.

**What was feared.** Only the node that holds a connection knows that it has closed. If that node stays up and can never reach the primary, its word never arrives.

**Why it does not happen.** A link counts as up only while both ends hear each other. The primary logs `NodeLost` for a node that has sessions and whose link has been down for two seconds, which detaches them all. A parting that was given up while the link was sound was another bug, B1806, which is fixed.

**Test.** The scenario `player_vanishes_behind_a_cut_link` cuts a replica's links in each direction in turn, and has its player vanish. It passed with no change to the product, and fails if the primary never logs `NodeLost`.
