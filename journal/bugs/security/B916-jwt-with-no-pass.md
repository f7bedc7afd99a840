# B916. With `--pass-seconds 0`, every JWT was refused over HTTP

**Found by** the outside test of access.

**Cause.** The front traded a JWT for a pass, so that the gateway need not check a signature again. That pass had expired by the time that the gateway saw it.

**Fix.** The pass for one request has no end, and never leaves the node.

**Test.** `sign_in::a_jwt_is_good_over_http_however_short_passes_are`.
