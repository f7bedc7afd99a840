# B9105. A sound token of an issuer's new key gets a final 401 if the node has fetched the keys in the last three seconds

**Open.** Found by the outside test of the connectors at 2f4e801e.

**How it showed.** One player presents a token of a withdrawn key, which has the keys fetched. The issuer then adds a key, and a second player's token of that key gets `unauthenticated`. Four seconds later the same token works.
By RUN-13 a client gives up at that answer. It showed in every run. The control has no stale token, and signs in.

**The promise.** `docs/operate/security.md`: keys are fetched "when a token names a new one". It takes an issuer that signs with a key as soon as it publishes it.

**Cause, as read.** `JwtIssuer::decode` (`server/src/front/issuer/mod.rs:102`) trusts any set under three seconds old. Stale tokens can keep it so.

**A fix to try.** Answer `unavailable` until a fetch has begun after that `kid` was first seen, and remember a bounded number of those.

**Script.** `tests/known-bugs/connectors-6/b9105_new_key_is_refused.py`.
