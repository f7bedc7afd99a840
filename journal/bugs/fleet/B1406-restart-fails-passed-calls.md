# B1406. A rolling restart ended calls as unknown, at a node that never stopped

**Found by** the outside review of the design. In 18 restarts, callers at a node with no copy got 18 to 29 answers of 504, and about a hundred of 503.

**Cause.** That node never tried a second voter. It also sent requests on connections that a stopping node was about to close unread.

**Fix.** A body of up to 2 MiB is held, charged to its caller, and goes to the next voter if one says that it has not run it. A stopping node marks every answer, refuses requests until it exits, and keeps idle connections for 400 ms. A request is sent only on a connection that has had an unmarked answer within 50 ms, and an `OPTIONS` fetches one if need be.

**Attempts that failed.** Without the `OPTIONS`, and with 50 ms in place of 400, one call in 8,273 was still unknown on a busy machine. With both it was none in 13,456, and none in 12,224. The mark was at first `Connection: close`, which a proxy may put on every answer, and then nothing was passed on at all.

**Tests.** `stops::a_call_that_a_stopping_voter_turns_down_is_passed_to_another`, and the unit test in `node_links.rs`. The first does not forbid 504, which a starved machine can cause.

**Cost.** One more round trip for a request that is passed on after 50 ms of quiet. A stop takes up to 400 ms longer. A node that stalls for that long between the check and the request can still leave it in doubt.
