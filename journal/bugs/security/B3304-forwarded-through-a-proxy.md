# B3304. Strangers still got forwarded calls refused if nodes' URLs led through a proxy

**Found by** the outside check of the changes to access.

**How it showed.** Each node's URL led through nginx, which appends to `X-Forwarded-For`. Six strangers, each within its limit, posted unsigned webhooks to a node with no copy. Of the owner's calls through that node, 30 of 186 got 429, and then 34 of 190. This is [B909](B909-forwarded-requests-share-an-address.md) behind a proxy.

**Cause.** `Front::client_of` checked the proof against the whole header, which was by then `CLIENT, NODE`. That failed, so the forwarding node's address was charged.

**First fix.** The proof was checked against the first address. A proxy that replaces `X-Forwarded-For` still voided it, and so did one that drops `Proxy-Authorization`, as the standard has it do.

**Fix.** The node's word no longer travels in headers that belong to proxies. The address and its proof are one cookie (`http/client_cookie.rs`). Proxies pass cookies on, and 495c5681 keeps them from a webhook's reducer, which it would not do for a header of our own.
The node's cookie comes first, and only the first is read, so a client's false one voids nothing. Nor can a client have a proxy drop it by naming it in `Connection`, which is now rewritten for a WebSocket too.

**Not chosen.** A parameter in the URL, which proxies log. A header of our own from revision 7 on, which would leave two ways to say one thing.

**Tests.** `security::strangers::a_nodes_word_for_its_client_holds_whatever_a_proxy_says_of_the_address`. B909's test now sends a false cookie.

**Cost.** None. A proxy that is set to strip cookies voids the proof, as one that strips `Authorization` voids a token.
