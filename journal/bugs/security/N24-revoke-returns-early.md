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

**What it rests on.** A node's steady clock must run while its process is stopped.

**Tests.** In `security/revoking.rs`: `a_node_that_has_not_heard_shows_no_hashes_or_history`, `a_good_one_gets_a_status_and_metrics_from_a_node_that_is_alone`, `a_node_that_was_paused_throughout_answers_nothing_on_its_socket`,
`a_request_that_it_has_under_way_is_ended` and `its_open_cursor_stops_giving_rows`. The simulator's revoked tokens now ask for a status too, and it and the fault test hold them to a refusal, or a player's status, from the commit on.
The simulator allows that status only from a node that had not heard when it was asked, and that has waited for the directory.

**Cost.** `revoke` takes about eight seconds, though the token stops working as soon as it did. An issued token's sockets and requests end after seven seconds without the directory, and
a status or a scrape then takes a second. Each such request reads the directory once.

## A call that had yet to be logged

**Found by** reading the first fix. In the simulator, a world's voters were frozen just as a gateway had taken a call. The token was revoked, and the call ran when they woke, in 8 seeds of 8.

**Cause.** Only the gateway had a lease. An input may then spend any time in a mailbox, a link or the scheduler.

**Fix.** The primary needs a lease too (`node/src/commit/issued_tokens.rs`). It logs an issued token's input only if its directory lists the token, and it began a read of the directory within seven seconds.
No format changes: a session's call names its caller in its `Payer`, which we had overlooked. A token that is only new, or a lease that has lapsed for want of use, makes the input wait for one read. The end of a session needs no lease.

**Not chosen.** To drop only the calls that have waited long, or whose token the primary knows to be revoked. Neither helps a primary that is cut off from the directory, and is given a call late.

**What failed.** At first a waiting input asked for a read in every turn. In the directory itself that earned another turn, for ever, so a token that created a world hung its node. The table of guards caught it before it was merged.

**Test.** The scenario `call_outwaits_its_token`, with the planted bug `log-a-revoked-tokens-call`.

**Cost.** A token's first write after seven quiet seconds waits for one more read of the directory. Each of its inputs costs two look-ups by key. A primary that cannot ask the directory takes no issued token's writes, even from a node that can.

## A call that was logged, and not committed

**Open. No fix exists** that lets `revoke` return while a world is down.

A call may be in a primary's log when its world loses its majority. The survivors cannot tell that entry from one that was acknowledged, so they must keep it, and it runs when the world is back.
Its place in the order and its time are from before `revoke` returned, and its caller is not told the outcome. To rule that out, `revoke` would have to wait for every world that the token covers, and so fail in any outage.

**Test.** `a_call_that_is_logged_but_not_committed_does_not_run_after_a_revocation`, in `sim/src/faults/scenarios/revocations.rs`, is expected to fail.
