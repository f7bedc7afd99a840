# B1407. A node that was given a copy redirected the world's calls until it had caught up

**Found by** the outside review of the design, and as B317 by the outside test of fleets. During a drain, calls at the joining node got 307, which leads nowhere behind a proxy.

**Cause.** The port stopped passing requests on once a copy was listed, and the gateway served them only once it was ready.

**Fix.** The port passes them on until the copy is ready. A status is still that of the node's own copy.

**Test.** `stops::a_node_goes_on_passing_calls_on_while_its_new_copy_catches_up`.

**Cost.** None. A request that is already with a gateway when its copy is removed can still be redirected.
