# B3102. A key ran twice if a token of an earlier release was issued again

**Open** in part. **Found by** the outside test of keys, messages and matches.

**How it showed.** After a rolling upgrade, a backend paid with its old token. The token was issued again under the same name, and the retry paid a second time.

**Cause.** [B2007's fix](B2007-key-runs-twice-under-a-new-token.md) reads a token's name from its number, and an older token's number is wholly random.

**Fix.** From revision 7 a gateway logs such a token's keyed request as `Input::KeyedNamed`, with the bits of its name. The world keeps those in one row beside its receipts, which a restore carries. They then count for all of that token's receipts and for its horizon, those from before the upgrade too.

**Still open.** A world knows no name for a token that has sent it no keyed request since revision 7. So a key that was used before the upgrade runs again if the token is replaced before its next request. To close that, each world would have to be told the names as it rises, and one that sleeps may rise after the directory has forgotten the token. That was not built. `late_retries::a_key_runs_once_although_its_older_token_was_last_used_before_revision_7` shows it.

**Other ways,** not built. The directory could give a new token the bits of the last one with its name. But a restored cluster has no such record, and every later restore would then double as well.

**Test.** `late_retries::an_older_tokens_receipts_answer_its_heir_once_it_has_told_its_name`. The gateway's part needs the last release's binary, so only `tests/known-bugs/keys-1/b3102_older_token_has_no_heir.py` tries it. The simulator has no such tokens.

**Cost.** One row of up to 4,096 names in a world, which is read for each of those tokens' keyed requests. Each keyed request of an issued token has its gateway hash the name.
