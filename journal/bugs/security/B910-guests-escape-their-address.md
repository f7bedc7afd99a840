# B910. Guests escaped their address's share by asking a node without the world

**Found by** the outside test of access.

**Cause and fix.** As for [B909](B909-forwarded-requests-share-an-address.md), whose test shows this side of it: the voter saw the forwarding node's trusted address.
