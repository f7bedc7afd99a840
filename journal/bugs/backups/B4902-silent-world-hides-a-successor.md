# B4902. A restore passed if the world that it would contradict did not answer

**Found by** the outside test of the operator's tools.

**How it showed.** Both scenes of [B3403](B3403-passing-world-lives-on.md) came back while two of the other world's three nodes were down. The restore exited with 0, and a coin was doubled and another lost.

**Cause.** A world that gave no answer counted as having no ancestors. Silence failed a restore only if the restored world's own archive might be incomplete.

**Fix.** If a peer is neither live nor known to have a successor, it may live on in any world that did not answer, and the restore fails and names those.

**Test.** `restore_peers::a_restore_fails_if_a_peer_may_live_on_in_a_world_that_does_not_answer`.

**Cost.** While any world is unavailable, one that has dealt with a deleted world takes `--accept-loss` to be restored, as one with an incomplete archive did already (reasoned). The silent world's archive could often clear it, which was left undone.
