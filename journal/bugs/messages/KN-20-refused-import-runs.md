# KN-20. A keyed import was refused, and an earlier attempt then ran

**Found by** the check of the promises at revision 6.

**How it showed.** An attempt had timed out in a paused node. The retry got 400, since an upgrade had taken its columns. Another upgrade brought them back, and the first attempt ran 1.1 s later.

**Cause.** A request that did not fit the module left no receipt, so nothing barred its other attempts.

**Fix.** From revision 7 such a refusal of a call, an import, a write or a publish leaves one. It answers only the same request, so a caller can still correct the arguments, or add a consent, under the same key.

An attempt that waits unread in a paused node's socket cannot be told from a repeat that is sent after the publish, so that repeat is barred too. A plain key is often a payment's id, which its sender cannot change. Its refusal is therefore kept for the ten minutes of service and not for the day, and a provider's later retry runs. An attempt that is held up for longer than that is [WEAK-14](WEAK-14-plain-keys-expire.md). A UUIDv7 is barred for good.

**Open.** A key holds one refusal, so a different request that is refused under it lifts the bar on the first. `a_second_refusal_under_a_key_lifts_no_bar` is expected to fail.

**Test.** `retries::a_call_that_did_not_fit_the_module_does_not_run_once_it_would`, and three tests of barred requests in the world's `late_retries`. The simulator's model has the rule.

**Cost.** A backend that is deployed before its module needs a new key, or ten minutes, once the module is there. Such refusals take room as other receipts do.
