# N4. A publish that had gone live was told, on a retry, that it had not

**How it showed.** A publish with an `Idempotency-Key` got 200. After a later upgrade the same request got 400 `bad_module`, and by reading it could get 409 `superseded`. Both say that it did not run. It is X8, for a publish.

**Cause.** The gateway planned the upgrade against the live module before anyone looked for a receipt. And the receipt says only where the upgrade began, while a world remembers only its latest.

**Fix.** A keyed publish that cannot follow the live module is logged without its module, and the world answers from the receipt if there is one.
From revision 5, when an upgrade begins, the world keeps the end of the one before among its receipts, under its own identity.

**Test.** `a_keyed_publish_gets_its_first_outcome_after_a_later_upgrade`, in the cluster tests.

**Cost.** A receipt for each upgrade, for ten minutes. A keyed publish that is refused takes a small log entry.
