# B2012. A guest's renewed token was traded back for the old one

**Found by** the outside test of the operator's tools.

**How it showed.** A node that had yet to switch gave the guest their old token again. After `finish` it was refused.

**Cause.** Whatever the other secret had sealed counted as dated, even if that was the newer one.

**Fix.** What the newer secret has sealed is left alone, tokens and worlds' secrets alike.

**Test.** `rotation::a_node_that_has_yet_to_switch_leaves_a_guest_their_renewed_token`.

**Cost.** None.
