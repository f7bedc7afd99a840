# B3304. Strangers still got forwarded calls refused if nodes' URLs led through a proxy

**Found by** the outside check of the changes to access.

**How it showed.** Each node's URL led through nginx, which appends to `X-Forwarded-For`. Six strangers, each within its limit, posted unsigned webhooks to a node with no copy. Of the owner's calls through that node, 30 of 186 got 429, and then 34 of 190. This is [B909](B909-forwarded-requests-share-an-address.md) behind a proxy.

**Cause.** `Front::client_of` checked the proof against the whole header, which was by then `CLIENT, NODE`. That failed, so the forwarding node's address was charged.

**Fix.** The proof is checked against the first address, and then against none, which is what a node writes for a client that it trusts.

**Test.** `security::strangers::a_nodes_word_for_its_client_holds_after_a_proxy_has_added_the_nodes_address`.

**Cost.** At most one more hash. A proxy that drops `Proxy-Authorization`, or replaces `X-Forwarded-For`, still voids the proof; that was not run.
