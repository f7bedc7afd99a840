# B3304. Strangers still get forwarded calls refused if nodes' URLs lead through a proxy

**Open.** Found by the outside check of the changes to access.

**How it shows.** Each node's URL leads through nginx, which is in `--trusted-proxies` and appends to `X-Forwarded-For`. The nodes' own addresses are not trusted. Six strangers, each within its limit, post unsigned webhooks to a node with no copy. Of the owner's calls through that node, 30 of 186 got 429, and then 34 of 190. This is [B909](B909-forwarded-requests-share-an-address.md) behind a proxy.

**Cause.** `Front::client_of` in `front/http/forwarding.rs` checks the proof against the whole header, which is by then `CLIENT, NODE`. That fails, so the forwarding node's address is charged. `Proxy-Authorization` is also a hop-by-hop header, which other proxies may drop; that was not run.

**Test.** In `tests/known-bugs/access-1`, `b3304_forwarded_through_a_proxy.py` showed it in 2 of 2 runs. It needs `nginx`. With `control`, the URLs bypass nginx and all 190 calls succeed. 495c5681 has it too.
