# B9941. On a cross-origin isolated page, no match could be made with two URLs

**Found by** the outside check of the new search, before it was released. The fix of [B8903](B8903-match-waits-for-a-dead-node.md) caused it.

**How it showed.** `createMatch` failed with `unavailable` on healthy nodes.

**Cause.** The probe was sent as `no-cors`, whose answer such a page blocks, and a node whose probe had failed was never asked.

**Fix.** It is an ordinary request, as is the probe for Firefox. Only silence now passes a node over, since a browser does not say why a request failed.

**Tests.** `a node is asked for a match although its probe was blocked`, which was seen to fail.

**Cost.** A node that resets is dialled twice.
