# KN-20. A keyed import was refused, and an earlier attempt then ran

**Found by** the check of the promises at revision 6.

**How it showed.** An attempt had timed out in a paused node. The retry got 400, since an upgrade had taken its columns. Another upgrade brought them back, and the first attempt ran 1.1 s later.

**Cause.** A request that did not fit the module left no receipt, so nothing barred its other attempts.

**Fix.** From revision 7 such a refusal of a call, an import, a write or a publish leaves one. It answers only the same request, so a caller can still correct the arguments, or add a consent, under the same key.

An attempt that waits unread in a paused node's socket cannot be told from a repeat that is sent after the publish, so that repeat is barred too. The refusal lasts as any receipt does: ten minutes of service, an administrator's a day more, and a UUIDv7's for good.

**Two holes** were left at first, and a second reader named both.

- A key has one row, so a second request that was refused under it lifted the bar on the first. The older refusal now moves to a row of its own, whose key is a hash of the key and the request. That is looked for only if the key has a row, so a new key costs no more. A list of refusals in the one row would have had no bound, while rows are counted against their caller's room.
- A plain key's refusal lasted only ten minutes, so that a payment whose id cannot be changed would run soon after the publish. But RUN-8 and RUN-16 promise the first outcome for a day, and an attempt that was held up for longer ran. That exception is gone.

**Test.** `retries::a_call_that_did_not_fit_the_module_does_not_run_once_it_would`, and five tests of barred requests in the world's `late_retries`. The simulator's model has the rule, but for a second refusal, which its callers never earn.

**Cost.** A backend that is deployed before its module needs a new key, or a day, once the module is there. Such refusals take room as other receipts do.
