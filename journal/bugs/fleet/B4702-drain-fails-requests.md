# B4702. A drain still fails a few requests at the drained node

**Open.** **Found by** the outside check of the core and of matches at dae2a5ad. 495c5681 has it too, and redirects calls as well.

**How it shows.** Four nodes took steady requests while the primary's node was drained eight times. Five or six of about 6,200 HTTP queries got 307, which leads nowhere behind a proxy. In another run so did two keyed imports and one request to `sql`, of 17,034, and none of 21,000 plain calls.
An open connection by PostgreSQL's protocol stays open, and each later statement on it fails with 08004. FLT-1 says that a drain fails no call. With no drain, none of 27,337 requests failed.

**Cause, as read.** The port decides whether to pass a request on before the gateway has it. One that waits for a sync or a turn takes `step_towards_world` again, finds the copy gone, and is redirected. [B1407](B1407-new-copy-redirects.md) named that as a cost.
`body_to_pass_on` in `server/src/front/http/forwarding.rs` passes on late only webhooks and publishes. PostgreSQL's protocol is never passed on.

**No fix was tried.** Other requests could be passed on late too, if their bodies were kept. A connection by PostgreSQL's protocol could be closed when its copy goes, so that a pool opens another.

**Test.** `core-4/b4702_drain_fails_calls.py` in `tests/known-bugs` is expected to show it.
