# B4501. Under a reissued token, another call under a used key ran

**Found by** the recorded check of the core at dae2a5ad, in 2 of 4,590 keys. b27bd50b has it too, and 495c5681 runs even the same call twice ([B2007](B2007-key-runs-twice-under-a-new-token.md)).

**How it showed.** A backend called `act(1)` under a key, and its token was revoked and issued again. `act(2)` under that key then ran, where RUN-8 promises 409. A retry of `act(1)`, which had run, got 409.

**Cause.** `receipt_for`, in `world/src/inputs/keyed.rs`, let a namesake's receipt answer only the same request, in case two names share their 24 bits. The new token's own receipt then hid the first.

**Fix.** Keys belong to a name, so `receipt_for` no longer asks which of the name's tokens holds a receipt. Two tokens may each have used a key before the world knew that they share a name. The receipt for the same request then comes first. Only revision 7 knows namesakes.

**Tests.** `late_retries::a_token_of_the_same_name_is_refused_another_request_under_a_used_key` and `…two_calls_that_ran_under_a_key_before_their_tokens_were_linked_keep_their_outcomes`. Both were seen to fail.
[B4301](B4301-correction-lifts-a-refusal.md)'s test now expects 409 for the first request, as the first token gets, and checks that it did not run. The finder's script passes, and so did one run of `core-4/misfits.py 7322 100 5`, with 4,409 keys. The simulator's callers never change tokens, so its model lacks this rule.

**Cost.** One pair of names in 17 million is taken for the same. If such a pair uses one key for different requests in one world, the second now gets a 409 that it does not deserve (reasoned). There is no further look-up.
