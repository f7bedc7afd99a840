# B4913. A tenant could not restore a world that had ever exchanged a message

**Found by** the outside test of the operator's tools.

**How it showed.** With a token for `eu-*`, a restore of `eu-a` to its end failed and asked for `--accept-loss`, since `eu-a` had once paid `eu-b`. 495c5681 passes.

**Cause.** The fix of [B3403](B3403-passing-world-lives-on.md) asks every world, and only a token for every world may list them.

**Fix.** If the worlds cannot be listed, the peers are asked by name. That is enough if each is live or has a successor of its own name, and the restored world's archive is complete.

**What remains.** A tenant still needs `--accept-loss`, or an administrator, if a peer is deleted, renamed or another tenant's. That peer may live on where the token cannot look. Passing then, as 495c5681 does, would bring B3403 back for tenants. A list of the worlds that a token covers would mend the first two, and is a new route.

**Test.** `restore_peers::a_tenant_restores_a_world_whose_peers_it_can_ask`.

**Cost.** One request for each peer, after the listing has failed (reasoned).
