# B321. A match that was over its quota got 504 for ever

**Found by** an outside test of the fixes, as a lead. The harness then showed it each time.

**How it showed.** A token with a quota of 1 MiB asked for a match of a template of 3 MB. Each request was told to ask again.

**Cause.** Only the match's primary knew that the rows had been refused, and it told only its own log.

**Fix.** From revision 7 it tells the nodes that wait for the match, which answer `too_large`. It still tries again every five seconds, so a quota that is raised takes effect.

**Other ways.** The directory's weight of the template would allow a refusal before the match is listed. But that figure is a little old, and a match that fits could be refused.

**Test.** `matches::a_match_is_filled_once_its_templates_quota_is_lifted`.

**Cost.** None.
