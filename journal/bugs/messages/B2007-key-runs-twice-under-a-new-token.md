# B2007. After a restore or a rotation, a backend's key ran twice

**Found by** the outside test of the operator's tools.

**How it showed.** A backend paid with an issued token. The token was issued again, and the retry paid a second time.

**Cause.** Receipts belong to an identity, and each issued token has a new one. That number must be random, or a revoked token would come back to life.

**Fix.** 24 bits of the number are now a hash of the token's name, and 40 stay random. From revision 7 a receipt answers the same request from any token with the same 24 bits, and so does a horizon. The receipt of a UUIDv7 answers the same request from every administrator, since no two callers come by such a key by chance. That covers a rotation to another name, and tokens that an earlier release issued.

A plain key under another name still counts as new, since nothing tells that from two backends that both count from 1. So does [one that was first sent with an earlier release's token](B3102-older-token-has-no-heir.md).

**Other ways,** not built. One space of keys for all administrators would drop one of those two backends' calls. Sealing the same identity again during a rotation would let a thief of the owner's old token get a lasting one that no list shows.

**Test.** `retries::a_key_runs_once_although_its_token_is_issued_again`, and two tests of namesakes in the world's `late_retries`. The simulator's callers never change tokens, so its model lacks this rule.

**Cost.** An index of 16 bytes for each receipt of an issued token, which the rooms do not count, and one or two more look-ups for each of its keyed calls.
