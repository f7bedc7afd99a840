# B3101. A refusal hid another token's receipt, and a key ran twice

**Found by** the outside test of keys, messages and matches.

**How it showed.** One token sent a request that did not fit. Another put it right under the same key, and it ran. The first then sent the right request, which ran again.

**Cause.** The world chose whose receipt to read, and only then passed over a [refusal](KN-20-refused-import-runs.md) that was for a different request.

**Fix.** It looks at every receipt under the key that is open to the caller, and a refusal comes last.

**Test.** `late_retries::a_refusal_hides_no_receipt_that_another_token_has_earned_since`.

**Cost.** None.
