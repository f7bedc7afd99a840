# B2106. While matches expired, no node was ever ready

**Found by** the outside test of the fixes.

**How it showed.** With three matches made a second and no fault, none of 600 probes of `/v1/ready` got 200.

**Cause.** Every listed copy had to serve. An expired match stays listed for about a second, and a new one takes a moment to start.

**Fix.** A world that has ended does not count. Nor does one for two seconds after this node has seen it made, unless its directory was catching up then. The rule is from a411dcb7. All 600 probes then got 200.

**Test.** `matches::a_node_is_ready_while_a_match_is_being_deleted`, and a unit test of `Creations`.

**Cost.** A rolling restart may stop a node beside a world that is under two seconds old, and has only two copies so far.
