# WEAK-4. Two lost machines go on serving a world that was deleted by force

**Open.** No fix exists. It is what is left of [N10](../fleet/N10-forced-deletion-left-voters-serving.md), and a second reader could not refute the argument.

**How it shows.** Two of a world's voters are cut off with some clients. The operator declares both lost, though they still run, and deletes the world by force. They go on confirming writes.

**Why it stays.** No message has reached them since the cut, so they are just what they would be had the operator done nothing. There they are a majority, and are promised to serve while the directory is down (FLT-4).
A lease from the directory would stop them, and would stop every world whenever the directory was down for as long.

The limit has a second half: a request with no nonce, which is held up while the cluster is founded again with the same secrets, reaches the new cluster. It is byte for byte a request that was meant for the new one.

**Tests.** `two_machines_that_were_declared_lost_commit_nothing`, in `crates/replication/tests/scenarios/known_bugs.rs`.
For the second half, `foundings::a_request_from_before_a_cluster_was_founded_again_does_nothing`, on real nodes. It is expected to fail, after it has shown that the same request with a nonce is refused.
