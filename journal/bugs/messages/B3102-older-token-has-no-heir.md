# B3102. A key ran twice if a token of an earlier release was issued again

**Found by** the outside test of keys, messages and matches.

**How it showed.** After a rolling upgrade, a backend paid with its old token. The token was issued again under the same name, and the retry paid a second time.

**Cause.** [B2007's fix](B2007-key-runs-twice-under-a-new-token.md) reads a token's name from its number, and an older token's number is wholly random.

**Fix.** From revision 7 a gateway logs such a token's keyed request as `Input::KeyedNamed`, with the bits of its name. The world keeps those in one row beside its receipts, which a restore carries. They then count for all of that token's receipts and for its horizon, those from before the upgrade too.

**A token that is replaced first** had told the world no name, so its keys still ran again. The first fix argued that giving the new token its predecessor's bits would make every later restore double. A second reader saw that it need not: such an heir lacks the bits of its name too, so it tells the world its name just as an older token does. The directory now keeps the 24 bits of an older token that is revoked, or ended by an accepted loss, and gives them to each later token of that name. A world notes names by those bits and not by the whole number, so one request from any of the line names them all.

**The rest.** Two cases were left, and in both nothing that survives links the number to the name. A token is revoked before revision 7, when an older binary must still be able to run the directory. Or a world that never heard the name is restored into another cluster, whose directory never had the token. `late_retries::a_key_runs_once_although_its_older_token_was_last_used_before_revision_7` was an expected failure. From revision 8 it passes: such an heir counts as another name, and gets 409 for a request that has run ([the decision](../../decisions/keys-in-doubt.md)).

**Test.** `late_retries::an_older_tokens_receipts_answer_its_heir_once_it_has_told_its_name`, `late_retries::an_heir_with_an_older_tokens_bits_gets_its_receipts_and_passes_them_on` and `directory::the_heirs_of_an_earlier_releases_token_keep_its_bits_however_it_ends`. The gateway's part needs the last release's binary, so only `tests/known-bugs/keys-1/b3102_older_token_has_no_heir.py` tries it. That pays before the upgrade, and paid twice until heirs had their predecessor's bits. The simulator has no such tokens.

**Cost.** One row of up to 4,096 names in a world, which is read for each of those tokens' keyed requests. Each keyed request of an issued token has its gateway hash the name. The directory has a row for each older token that has been revoked, and the heirs of those go on sending their names (reasoned).
