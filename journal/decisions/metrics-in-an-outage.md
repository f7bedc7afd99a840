# No issued token is served without the directory, and a scraper has a secret of its own

**The problem.** `revoke` promises that no node accepts the token afterwards. There were two exceptions, so that monitoring would work in an outage: a node that could not ask
the directory went by its own copy for metrics, and gave a player's status. A revoked token therefore read both for as long as a node was cut off (WEAK-17).
Metrics name every world, reducer and throttled player. **The rule.** What must work without the directory must not depend on a token that the directory can revoke.

## Options

| | Why not, or why |
|---|---|
| Give such requests the seven seconds that sockets have | A lease is renewed only while something holds it, so a scrape every 15 s would find it spent. Renewing it always would keep idle nodes talking. It would buy one scrape at most |
| Derive a scraper's token from the cluster's secret | A confined reader has no secret, and the token could be replaced only by rotating everything |
| Read the file at each scrape | A stuck disk would then take the metrics with it, just when they are wanted |
| **Remove both exceptions, and add `--metrics-token-file`** | Chosen. It removes code from the gateway and an excuse from the simulator. The secret opens `/metrics` and nothing else |

A scrape with an issued token now waits for the directory as any other request does, so an election delays it and does not fail it. The file may have several lines, so that
a secret can be replaced without a gap.

## What it costs

A Prometheus that still has an issued token gets 503 from a node that is cut off, with a message that names the flag. The console, when it is given an issued token, shows nothing of such a node.
The owner's token needs no directory, and still sees everything.

The tests are in `security/revoking.rs`. The simulator now fails on any answer to a revoked token, and `frozen_under_a_revoked_token` brings that case about.

The console would like the 503, or `/v1/health`, to name the nodes that are down. Neither does, since that is the status which a token that cannot be checked must not see.
The console remembers the nodes from its last visit, and the owner's token always works.
