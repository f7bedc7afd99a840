# B4301. A corrected request lifted the refusal of the first, for a token that was issued again

**Found by** the outside check of the fix to [KN-20](KN-20-refused-import-runs.md).

**How it showed.** A call did not fit, and a corrected one ran under its key. After a publish the token was issued again, and the first call ran as well.

**Cause.** A refusal was moved aside only for another refusal. A receipt of a request that ran seemed to bar the first one anyway, with a 409. But it does so only for its own token, and a namesake's receipt answers only the same request.

**Fix.** A refusal is moved aside for any receipt that takes its row.

**Test.** `late_retries::a_corrected_request_lifts_no_bar_for_a_token_of_the_same_name`.

**Cost.** One more look-up for each receipt that is kept, and one more row for a request that is corrected under its key (reasoned).
