# B1803. A match stayed unfilled after its template's quota was lifted

**Found by** the outside test of the core.

**How it showed.** A match was asked for while its template was over its quota. It got 504 for as long as it lasted, though the quota had been taken away.

**Cause.** The first attempt gave the match that quota. Later ones said nothing of a quota, since the template had none.

**Fix.** Each attempt sets the quota, or clears it.

**Test.** `matches::a_match_is_filled_once_its_templates_quota_is_lifted`.

**Cost.** One more entry for each match.
