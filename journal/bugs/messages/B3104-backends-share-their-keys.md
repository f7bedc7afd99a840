# B3104. Two backends could not both use an order's UUIDv7 as their key

**Found by** the outside test of keys, messages and matches. It came from the fix to [B2007](B2007-key-runs-twice-under-a-new-token.md).

**How it showed.** A shop called under an order's id. A mailer's call of another reducer under that id got 409. A third backend made the shop's very call, and got the shop's outcome.

**Cause.** A UUIDv7's receipt answered every administrator, whatever they asked.

**Fix.** Another administrator's receipt answers only the same request.

The third backend's case stays. The same key, reducer and arguments under another token are just what a retry after a rotation sends, and the manual has always said that requests with one key run once between them.

**Test.** `late_retries::two_backends_may_use_one_dated_key_for_different_requests`.

**Cost.** None.
