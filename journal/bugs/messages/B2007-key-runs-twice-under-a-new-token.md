# B2007. After a restore or a rotation, a backend's key ran twice

**Found by** the outside test of the operator's tools.

**How it showed.** A backend paid with an issued token. The token was issued again, and the retry paid a second time.

**Cause.** Receipts belong to an identity, and each issued token has a new one. That number must be random, or a revoked token would come back to life.

**Fix.** 24 bits of the number are now a hash of the token's name, and 40 stay random. From revision 7 a receipt answers the same request from any token with the same 24 bits, and so does a horizon.

**What cannot be told.** Until revision 8 a key under a token of another name counted as new, so the manual's rotation now keeps the name. In one run a backend retries with its new token. In another, a second backend makes the same call under the same order's id. The world gets the same requests in both. [Tokens of earlier releases](B3102-older-token-has-no-heir.md) needed a mend of their own.

**A second reader tried to refute that.** The argument speaks only of what the world gets, and a gateway knows more. None of it tells the two runs apart.

| A gateway knows | But |
|---|---|
| Whether the first token has been revoked | A rotation with no downtime issues the new token first, so both are live during the retry. And a retired backend's receipts would swallow a second backend's calls for a day. After a restore into a new cluster, every earlier token looks revoked |
| What each token allows | Two backends may have equal grants, and a rotation may narrow one |
| The caller's address | Backends share a proxy's, and a deployment changes it |
| When the key was made | An order's UUIDv7 may be older than either token, in both runs |

So the argument stands. Only the operator knows that one token follows another, and keeping the name is how they say so.

The name has only 24 bits, so one pair of names in 17 million is taken for the same. Such a pair shares receipts only under the same key in one world. At first they did so only for the same request, which was [B4501](B4501-new-token-reuses-a-key.md).

**An attempt that failed.** For an hour, a UUIDv7's receipt answered every administrator ([the patch](B2007-dated-keys-for-all.patch)). That dropped the second backend's call, which was [B3104](B3104-backends-share-their-keys.md), and worse.

**Other ways,** not built. Sealing the same identity again during a rotation would let a thief of the owner's old token get a lasting one that no list shows.

**Test.** `retries::a_key_runs_once_although_its_token_is_issued_again`, and two tests of namesakes in the world's `late_retries`. The simulator's callers never change tokens, so its model lacks this rule.

**Cost.** An index of 16 bytes for each receipt of an issued token, which the rooms do not count, and a look-up in it for each of its keyed calls.

**From revision 8 the doubt is refused** ([the decision](../../decisions/keys-in-doubt.md)). The argument above shows that no world can answer both runs rightly, and not that it must run the call. The same request under the same key from an administrator of another name gets 409.
`late_retries::a_key_runs_once_although_its_backends_token_gets_another_name` was an expected failure, and now passes.
A UUIDv7 whose receipt a full room drops leaves a fingerprint, or else raises everyone's horizon, so no other name runs it.
`no_other_name_runs_a_dated_key_that_lack_of_room_has_dropped` and `nor_one_that_had_no_room_for_a_fingerprint_and_no_new_key_is_refused` were seen to fail without that.
A receipt that was dropped before revision 8 left neither, and bars only its own name until everyone's horizon passes it, about a day later.
