# B3208. A restore to an earlier time brings back a quota that the owner has since lifted

**Open.** **Found by** the outside check of the second fixes to restores.

**How it showed.** The name had the old quota again, and nothing said so.

**Cause.** Since [B2803](B2803-restore-lifts-quotas.md), a world with no quota by name gets the one in its state, which does not say where that came from.

No fix was tried. The life's earlier settings would show that it had been the name's. `reprise quota` lifts it again.

**Test.** `tests/known-bugs/operator-4/b3208_lifted_quota_returns.py`.
