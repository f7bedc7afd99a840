# B411. A match expired with a failed outcome

**Found by** the outside test of the connectors.

**How it showed.** The reducer that would give a coin back failed. The match then expired, and the outcome could not be retried.

**Cause.** Expiry and deletion each counted only the requests that wait.

**Fix.** Both ask `Outbox::is_settled`. `reprise outbox drop` gives outcomes up, and so does a hold before a deletion.

**Test.** The scenario `match_keeps_a_failed_outcome`.

**Cost.** Such a match stays awake, and counts towards its limits, until an operator acts.
