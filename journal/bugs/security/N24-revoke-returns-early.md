# N24. `revoke` returned while a node still served the token

**How it showed.** A node that was off during a revocation came back alone, and showed the token a status with its hashes, and metrics. By
[K6](K6-revoked-socket.md), a socket outlasted `revoke` by up to ten seconds. And a request that was under way went on.

**Cause.** `revoke` waited only for the directory. A status and metrics were not checked with it, and any other request only as it began.

**Fix.** One rule, in `gateway/src/leases.rs`: an issued token is served only within seven seconds of asking the directory and hearing that it is good.
That holds for every step and answer of a request, as for a socket. `revoke` answers seven and a half
seconds after its commit. So does one for a name that is not listed, which may be a repeat. The half is for clocks that run at different rates.

A status and metrics now ask the directory too. If it does not answer they go by the node's own listing, and the status is a player's: no hashes, sizes, archive or upgrade.

**What cannot be had.** Metrics and a status are promised to a good token on a node that is cut off (LIVE-21), and `revoke` returns while a node is down. That node cannot tell
whether the token was revoked meanwhile, so it must answer both alike. The first fix refused both, and made a token for metrics that could not be revoked. That silenced
every existing Prometheus just when `WorldDown` should ring, and was undone.

**What it rests on.** A node's steady clock must run while its process is stopped. A call that was accepted and sent to a primary before the revocation may still
run after it, and its caller is not told the outcome.

**Tests.** In `security/revoking.rs`: `a_node_that_has_not_heard_shows_no_hashes_or_history`, `a_good_one_gets_a_status_and_metrics_from_a_node_that_is_alone`, `a_node_that_was_paused_throughout_answers_nothing_on_its_socket`,
`a_request_that_it_has_under_way_is_ended` and `its_open_cursor_stops_giving_rows`. The simulator's revoked tokens now ask for a status too, and it and the fault test hold them to a refusal, or a player's status, from the commit on.
The simulator allows that status only from a node that had not heard when it was asked, and that has waited for the directory.

**Cost.** `revoke` takes about eight seconds, though the token stops working as soon as it did. An issued token's sockets and requests end after seven seconds without the directory, and
a status or a scrape then takes a second. Each such request reads the directory once.

## The call that was on its way

**Open.** No fix was built for it. There are two cases.

A call may be in a primary's log, and not committed, when its world loses its majority. The survivors cannot tell that entry from one that was acknowledged, so they must keep it, and it runs when the world is back.
Its place in the order and its time are from before the revocation. To rule that out, `revoke` would have to wait for every world that the token covers, and so fail in any outage.

A call may instead still be waiting for its turn at the primary. That could be mended: the primary would check the token as it logs the call. But a session's call does not carry its caller, and a primary whose directory is behind
would drop the calls of a token that is only new.
