# B4913. A tenant could not restore a world that had ever exchanged a message

**Found by** the outside test of the operator's tools.

**How it showed.** With a token for `eu-*`, a restore of `eu-a` to its end failed and asked for `--accept-loss`, since `eu-a` had once paid `eu-b`. 495c5681 passes.

**Cause.** The fix of [B3403](B3403-passing-world-lives-on.md) asks every world, and only a token for every world may list them.

**First fix.** The peers were asked by name. A tenant still needed `--accept-loss` if one was deleted, renamed or another tenant's.

**Fix.** No world is asked. A token gets the [ledger](../../decisions/restores-by-record.md) of the lines that it covers, and the plan looks only at the log that stops or starts counting.
So a restore to the end passes whoever the peers were. One that undoes a message with a world that the token does not cover is refused, rightly, since that world may be live.

**Test.** `restore_sequels::a_tenant_restores_a_world_that_has_traded`, and the story `peers::a_tenant_restores_a_trader_unless_what_it_undoes_reaches_another_tenants_world`.

**Cost.** One request for the ledger, in place of one for each peer.
