# B908. The scheme `hmac-sha256:Authorization` refused every delivery

**Found by** the outside test of access. A rightly signed delivery got 401, because the header was missing.

**Cause.** Headers that may hold credentials are kept out of the log, and were dropped before the signature was checked.

**Fix.** They are dropped after it, just before the delivery is proposed.

**Test.** `outside::a_webhooks_signature_may_be_in_the_authorization_header`.

**Cost.** None.
